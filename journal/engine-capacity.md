# Engine capacity

## Problem

A full table throws, and every operator executes the same input, so all of them would stop at the same entry and again on
every replay. The rules did not cap positions, stored results or level pages. Reading the code found two more: the tree
nodes had room for 2^29 of a possible 1.1 billion, and the copy pool was smaller than the tables that it copies.

## Options

| Option | Result |
| --- | --- |
| Reserve for the old limits | Results would need 2^36 records, beyond a 32-bit index. The rest needs about 800 GiB of address space an engine, so 32 simulator threads would exhaust the 128 TiB |
| Cap position records | Not deterministic: a record is never freed, so a restored engine has fewer than the original |
| Cap accounts | A deposit creates an account, so the cap would have to refuse money |
| Cap keys at 2^20 | Chosen. Only the administrator issues keys, and only an account with a key gets positions |
| One cap on all stored results | A few keys could lock out the administrator and the oracles |
| A window of 32 for every session while 2^27 results are stored | Chosen. The total stays under 2^28 + 256, and every session can still send |
| Cap nonempty price levels at 2^25 - 1 | Chosen. Pages never outnumber levels, and a level count can be stated in the rules |

Each capacity is now computed from those limits, and a table's constructor checks that the copy pool covers it. Tree nodes
and level pages were copied on write although no snapshot reads them; they no longer are. `GlobalLimitsTest` reaches all
three caps on the production engine. The reference engine has the same rules but is too slow to reach them.

## Page cursors

A cursor whose order is gone must still give the exact next row, so the search cannot stop early. A tree of every order
would cost microseconds on each place and cancel. `ListSeekIndex` keeps one order in 512 in a tree, chosen by a secret hash.
It costs 3% on the exchange-core mix (703 against 683 ns a command, alternating in one process). The caps and the index
together cost 3 to 6% by the median batch in four such runs, and 19% in a fifth at a load average of 144.
