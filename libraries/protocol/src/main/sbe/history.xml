<?xml version="1.0" encoding="UTF-8"?>
<!-- History reads (230-239), which a gateway passes to an archive. -->
<sbe:messageSchema xmlns:sbe="http://fixprotocol.io/2016/sbe" xmlns:xi="http://www.w3.org/2001/XInclude"
                   package="com.lucerna.exchange.protocol.sbe" id="6" version="6" byteOrder="littleEndian">
  <xi:include href="common-types.xml"/>
  <types>
    <type name="ClientOrderId" primitiveType="char" length="36" characterEncoding="US-ASCII"/>
    <enum name="HistoryKind" encodingType="uint8">
      <validValue name="ORDERS">0</validValue>
      <validValue name="FILLS">1</validValue>
      <validValue name="AUDITED_TRADES">2</validValue>
      <validValue name="LEDGER">3</validValue>
      <validValue name="EVENTS">4</validValue>
      <validValue name="TRADES">5</validValue>
      <validValue name="FUNDING_RATES">6</validValue>
      <validValue name="CANDLES">7</validValue>
      <validValue name="MARGIN_ADJUSTMENTS" sinceVersion="4">12</validValue>
    </enum>
    <enum name="LedgerKind" encodingType="uint8">
      <validValue name="OPENING_BALANCE">0</validValue>
      <validValue name="DEPOSIT">1</validValue>
      <validValue name="WITHDRAWAL">2</validValue>
      <validValue name="REALIZED_PNL">3</validValue>
      <validValue name="FEE">4</validValue>
      <validValue name="FUNDING">5</validValue>
      <validValue name="LIQUIDATION_PENALTY">6</validValue>
      <validValue name="INSURANCE">7</validValue>
      <validValue name="HAIRCUT">8</validValue>
      <validValue name="COLLECTED">9</validValue>
      <validValue name="TRANSFER" sinceVersion="4">10</validValue>
    </enum>
    <enum name="HistoryRefusalReason" encodingType="uint8">
      <validValue name="NO_ARCHIVE">0</validValue>
      <validValue name="ARCHIVE_UNAVAILABLE">1</validValue>
    </enum>
  </types>

  <!-- accountId -1 is the session's account; another needs the admin scope. Both times are inclusive. A marketId, fromId,
       orderId, clientOrderId or kindMask of 0 selects all; kindMask has bit n for the LedgerKind, FillKind or TriggerKind n. A page has at
       most 1,000 rows. The cursor is 0 for the first page, and then that of the last reply. -->
  <sbe:message name="HistoryQuery" id="230" sinceVersion="2">
    <field name="kind" id="1" type="HistoryKind"/>
    <field name="isDescending" id="2" type="Flag"/>
    <field name="marketId" id="3" type="uint16"/>
    <field name="accountId" id="4" type="int32"/>
    <field name="maxCount" id="5" type="uint16"/>
    <field name="kindMask" id="6" type="uint16"/>
    <field name="intervalMinutes" id="7" type="int32"/>
    <field name="fromTimeMs" id="8" type="int64"/>
    <field name="toTimeMs" id="9" type="int64"/>
    <field name="fromId" id="10" type="int64"/>
    <field name="orderId" id="11" type="int64"/>
    <field name="cursorMajor" id="12" type="int64"/>
    <field name="cursorMinor" id="13" type="int64"/>
    <field name="clientOrderId" id="14" type="ClientOrderId"/>
  </sbe:message>

  <!-- rows is a message list. cursorMajor is 0 on the last page. gaps are the periods, of those that concern the query,
       whose history the archive lacks. -->
  <sbe:message name="HistoryReply" id="231" sinceVersion="2">
    <field name="cursorMajor" id="1" type="int64"/>
    <field name="cursorMinor" id="2" type="int64"/>
    <group name="gaps" id="3">
      <field name="fromTimeMs" id="4" type="int64"/>
      <field name="toTimeMs" id="5" type="int64"/>
      <field name="isExpired" id="7" type="Flag" sinceVersion="5" description="The period is past the archive's retention"/>
    </group>
    <data name="rows" id="6" type="LongBytes"/>
  </sbe:message>

  <sbe:message name="HistoryRefused" id="232" sinceVersion="2">
    <field name="reason" id="1" type="HistoryRefusalReason"/>
  </sbe:message>

  <!-- One change of an account's cash, and the cash after it. sequence is that of the account event behind it. -->
  <sbe:message name="LedgerRow" id="233" sinceVersion="2">
    <field name="sequence" id="1" type="int64"/>
    <field name="marketId" id="2" type="uint16"/>
    <field name="kind" id="3" type="LedgerKind"/>
    <field name="amount" id="4" type="int64"/>
    <field name="cash" id="5" type="int64"/>
    <field name="timeMs" id="6" type="int64"/>
    <field name="tradeId" id="7" type="int64"/>
  </sbe:message>

  <!-- tickLots is the sum of priceTicks * lots. A period without a trade has no row. -->
  <sbe:message name="CandleRow" id="234" sinceVersion="2">
    <field name="startTimeMs" id="1" type="int64"/>
    <field name="openTicks" id="2" type="int64"/>
    <field name="highTicks" id="3" type="int64"/>
    <field name="lowTicks" id="4" type="int64"/>
    <field name="closeTicks" id="5" type="int64"/>
    <field name="lots" id="6" type="int64"/>
    <field name="tickLots" id="7" type="int64"/>
    <field name="takerBuyLots" id="8" type="int64"/>
    <field name="takerBuyTickLots" id="9" type="int64"/>
    <field name="tradeCount" id="10" type="int64"/>
    <field name="firstTradeId" id="11" type="OptionalInt64" sinceVersion="4"/>
    <field name="lastTradeId" id="12" type="OptionalInt64" sinceVersion="4"/>
  </sbe:message>

  <!-- trade is the TradeEvent. -->
  <sbe:message name="AuditedTradeRow" id="235" sinceVersion="2">
    <field name="makerAccountId" id="1" type="int32"/>
    <field name="takerAccountId" id="2" type="int32"/>
    <field name="makerFee" id="3" type="int64"/>
    <field name="takerFee" id="4" type="int64"/>
    <data name="trade" id="5" type="Bytes"/>
  </sbe:message>

  <!-- From a gateway to an archive, never from a client. The archive answers with a LinkReply once its index has
       reached minPosition and minTimeMs, or with an empty one. -->
  <sbe:message name="ArchiveQuery" id="239" sinceVersion="2">
    <field name="readId" id="1" type="int64"/>
    <field name="accountId" id="2" type="int32"/>
    <field name="minPosition" id="3" type="int64"/>
    <field name="minTimeMs" id="4" type="int64"/>
    <data name="query" id="5" type="Bytes"/>
  </sbe:message>
</sbe:messageSchema>
