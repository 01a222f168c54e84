package com.lucerna.exchange.system.release;

import com.lucerna.exchange.engine.RulesVersion;

/** The released commits, whose data this build must open. */
enum Release {
    FIRST("864b79da2ed973e9f535338e5d014955e1cac0ed", RulesVersion.V2),
    SECOND("4cf8e2c5cfb738611ba4074781eae13bfc16320e", RulesVersion.V3),
    THIRD("b9a7f895678830fb2df7191ded03d4136d574dba", RulesVersion.V4),
    FOURTH("9953d830c7df32ee2e078aa5e3a19d60183e49d9", RulesVersion.V5),
    FIFTH("2dc7f2086b50afc7a992d2fd5036e8acee827c8f", RulesVersion.V6);

    final String commit;
    final int rulesVersion;

    Release(String commit, int rulesVersion) {
        this.commit = commit;
        this.rulesVersion = rulesVersion;
    }
}
