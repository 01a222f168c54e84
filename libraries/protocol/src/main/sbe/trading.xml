<?xml version="1.0" encoding="UTF-8"?>
<!-- Commands, results, events, queries and replies. Money is int64 with 6 decimals; prices are ticks; sizes are
     lots; rates are parts per million (Ppm) or per billion (Ppb); times are log time in Unix milliseconds. Markets
     are numbered from 1. docs/trading-rules.md defines the behaviour. -->
<sbe:messageSchema xmlns:sbe="http://fixprotocol.io/2016/sbe" xmlns:xi="http://www.w3.org/2001/XInclude"
                   package="com.lucerna.exchange.protocol.sbe" id="1" version="6" byteOrder="littleEndian">
  <xi:include href="common-types.xml"/>
  <types>
    <enum name="Side" encodingType="uint8">
      <validValue name="BUY">0</validValue>
      <validValue name="SELL">1</validValue>
    </enum>
    <enum name="SideFilter" encodingType="uint8">
      <validValue name="BOTH">0</validValue>
      <validValue name="BUY">1</validValue>
      <validValue name="SELL">2</validValue>
    </enum>
    <enum name="TimeInForce" encodingType="uint8">
      <validValue name="GTC">0</validValue>
      <validValue name="IOC">1</validValue>
      <validValue name="FOK">2</validValue>
      <validValue name="GTD">3</validValue>
    </enum>
    <set name="OrderFlags" encodingType="uint8">
      <choice name="postOnly">0</choice>
      <choice name="reduceOnly">1</choice>
      <choice name="market">2</choice>
    </set>
    <enum name="SelfTradeMode" encodingType="uint8">
      <validValue name="CANCEL_MAKER">0</validValue>
      <validValue name="CANCEL_TAKER">1</validValue>
      <validValue name="CANCEL_BOTH">2</validValue>
    </enum>
    <enum name="TriggerKind" encodingType="uint8">
      <validValue name="NONE">0</validValue>
      <validValue name="MARK_AT_OR_ABOVE">1</validValue>
      <validValue name="MARK_AT_OR_BELOW">2</validValue>
    </enum>
    <!-- lastPrice: the trigger follows the last trade in place of the mark. priceProtect: the order waits while those two differ by
         over 5%. endsWithPosition: it is cancelled when its position closes or flips. closePosition: it takes the size of the
         position when it fires. -->
    <set name="StopFlags" encodingType="uint8">
      <choice name="lastPrice" sinceVersion="4">0</choice>
      <choice name="priceProtect" sinceVersion="4">1</choice>
      <choice name="endsWithPosition" sinceVersion="4">2</choice>
      <choice name="closePosition" sinceVersion="4">3</choice>
    </set>
    <enum name="OrderStatus" encodingType="uint8">
      <validValue name="NONE">0</validValue>
      <validValue name="OPEN">1</validValue>
      <validValue name="FILLED">2</validValue>
      <validValue name="CANCELLED">3</validValue>
      <validValue name="UNTRIGGERED">4</validValue>
    </enum>
    <enum name="MarketMode" encodingType="uint8">
      <validValue name="OPEN">0</validValue>
      <validValue name="POST_ONLY">1</validValue>
      <validValue name="CANCEL_ONLY">2</validValue>
      <validValue name="HALTED">3</validValue>
      <validValue name="SETTLING" sinceVersion="2">4</validValue>
      <validValue name="DELISTED" sinceVersion="2">5</validValue>
    </enum>
    <!-- NOT_EXECUTED answers a resent sequence number that the session skipped: it never took effect and never will.
         RESULT_DISCARDED answers one whose result the client had confirmed. -->
    <enum name="ResultCode" encodingType="uint8">
      <validValue name="OK">0</validValue>
      <validValue name="MALFORMED">1</validValue>
      <validValue name="NOT_PERMITTED">2</validValue>
      <validValue name="EXPIRED">3</validValue>
      <validValue name="NOT_EXECUTED">4</validValue>
      <validValue name="RESULT_DISCARDED">5</validValue>
      <validValue name="UNKNOWN_MARKET">10</validValue>
      <validValue name="MARKET_MODE">11</validValue>
      <validValue name="INVALID_PRICE">12</validValue>
      <validValue name="INVALID_QUANTITY">13</validValue>
      <validValue name="PRICE_BAND">14</validValue>
      <validValue name="LIMIT_EXCEEDED">15</validValue>
      <validValue name="INSUFFICIENT_MARGIN">16</validValue>
      <validValue name="POST_ONLY_WOULD_CROSS">17</validValue>
      <validValue name="REDUCE_ONLY_WOULD_INCREASE">18</validValue>
      <validValue name="FILL_OR_KILL_UNFILLED">19</validValue>
      <validValue name="ORDER_NOT_OPEN">20</validValue>
      <validValue name="DUPLICATE_CLIENT_ORDER_ID">21</validValue>
      <validValue name="INVALID_CLIENT_ORDER_ID">22</validValue>
      <validValue name="INVALID_EXPIRY">23</validValue>
      <validValue name="INVALID_TRIGGER">24</validValue>
      <validValue name="NO_MARK_PRICE">25</validValue>
      <validValue name="IN_LIQUIDATION">26</validValue>
      <validValue name="QUOTES_FROZEN" sinceVersion="4">27</validValue>
      <validValue name="POSITION_LIMIT_EXCEEDED" sinceVersion="4">39</validValue>
      <validValue name="INVALID_AMOUNT">40</validValue>
      <validValue name="INSUFFICIENT_FUNDS">41</validValue>
      <validValue name="WITHDRAWALS_PAUSED">42</validValue>
      <validValue name="UNKNOWN_ACCOUNT">43</validValue>
      <validValue name="TRADING_BLOCKED" sinceVersion="4">44</validValue>
      <validValue name="REDUCE_ONLY_REQUIRED" sinceVersion="4">45</validValue>
      <validValue name="ORDER_NOTIONAL_LIMIT" sinceVersion="4">46</validValue>
      <validValue name="POSITION_NOTIONAL_LIMIT" sinceVersion="4">47</validValue>
      <validValue name="POSITION_OPEN" sinceVersion="4">48</validValue>
      <validValue name="ORDERS_OPEN" sinceVersion="4">49</validValue>
      <validValue name="MARGIN_MODE" sinceVersion="4">50</validValue>
      <validValue name="BAD_SIGNATURE">60</validValue>
      <validValue name="STALE_ADMIN_SEQUENCE">61</validValue>
      <validValue name="INVALID_PARAMETER">62</validValue>
      <validValue name="ALREADY_EXISTS">63</validValue>
      <validValue name="UNKNOWN_KEY">64</validValue>
      <validValue name="SIGNATURE_REQUIRED" sinceVersion="4">65</validValue>
      <validValue name="STALE_NONCE" sinceVersion="4">66</validValue>
    </enum>
    <enum name="OrderReason" encodingType="uint8">
      <validValue name="PLACED">0</validValue>
      <validValue name="AMENDED">1</validValue>
      <validValue name="TRADED">2</validValue>
      <validValue name="TRIGGERED">3</validValue>
      <validValue name="CANCEL_REQUESTED">4</validValue>
      <validValue name="MASS_CANCEL">5</validValue>
      <validValue name="UNFILLED_REMAINDER">6</validValue>
      <validValue name="SELF_TRADE">7</validValue>
      <validValue name="REDUCE_ONLY">8</validValue>
      <validValue name="MARGIN">9</validValue>
      <validValue name="EXPIRED">10</validValue>
      <validValue name="DEAD_MAN_SWITCH">11</validValue>
      <validValue name="DISCONNECT">12</validValue>
      <validValue name="LIQUIDATION">13</validValue>
      <validValue name="TRIGGER_REJECTED">14</validValue>
      <validValue name="MATCH_LIMIT">15</validValue>
      <validValue name="DELISTING" sinceVersion="2">16</validValue>
      <validValue name="PRICE_BAND" sinceVersion="4">17</validValue>
      <validValue name="LIMIT_EXCEEDED" sinceVersion="4">18</validValue>
      <validValue name="POST_ONLY_WOULD_CROSS" sinceVersion="4">19</validValue>
      <validValue name="QUOTE_PROTECTION" sinceVersion="4">20</validValue>
      <validValue name="RISK_CONTROL" sinceVersion="4">28</validValue>
      <validValue name="POSITION_CLOSED" sinceVersion="4">29</validValue>
    </enum>
    <enum name="FillKind" encodingType="uint8">
      <validValue name="MAKER">0</validValue>
      <validValue name="TAKER">1</validValue>
      <validValue name="LIQUIDATION">2</validValue>
      <validValue name="DELEVERAGE">3</validValue>
    </enum>
    <enum name="BalanceReason" encodingType="uint8">
      <validValue name="DEPOSIT">0</validValue>
      <validValue name="WITHDRAWAL">1</validValue>
      <validValue name="FUNDING">2</validValue>
      <validValue name="INSURANCE">4</validValue>
      <validValue name="HAIRCUT" sinceVersion="2">5</validValue>
      <validValue name="TRANSFER" sinceVersion="4">6</validValue>
    </enum>
    <!-- OWNER covers an account together with its sub-accounts. -->
    <enum name="RiskLevel" encodingType="uint8">
      <validValue name="OWNER" sinceVersion="4">0</validValue>
      <validValue name="ACCOUNT" sinceVersion="4">1</validValue>
      <validValue name="KEY" sinceVersion="4">2</validValue>
    </enum>
    <enum name="TradingState" encodingType="uint8">
      <validValue name="ACTIVE" sinceVersion="4">0</validValue>
      <validValue name="REDUCE_ONLY" sinceVersion="4">1</validValue>
      <validValue name="BLOCKED" sinceVersion="4">2</validValue>
    </enum>
    <!-- CREATE renews a valid listen key, or replaces one that has ended. RENEW and DELETE change only a valid one. -->
    <enum name="ListenKeyAction" encodingType="uint8">
      <validValue name="READ" sinceVersion="4">0</validValue>
      <validValue name="CREATE" sinceVersion="4">1</validValue>
      <validValue name="RENEW" sinceVersion="4">2</validValue>
      <validValue name="DELETE" sinceVersion="4">3</validValue>
    </enum>
    <enum name="OwnerAction" encodingType="uint8">
      <validValue name="WITHDRAW" sinceVersion="4">0</validValue>
      <validValue name="TRANSFER" sinceVersion="4">1</validValue>
      <validValue name="CREATE_KEY" sinceVersion="4">2</validValue>
      <validValue name="REVOKE_KEY" sinceVersion="4">3</validValue>
    </enum>
    <enum name="DisconnectScope" encodingType="uint8">
      <validValue name="ACCOUNT" sinceVersion="4">0</validValue>
      <validValue name="SESSION" sinceVersion="4">1</validValue>
    </enum>
    <enum name="MarginMode" encodingType="uint8">
      <validValue name="CROSS" sinceVersion="4">0</validValue>
      <validValue name="ISOLATED" sinceVersion="4">1</validValue>
    </enum>
    <!-- SETTING is a new leverage or margin mode. The engine moves margin with AUTOMATIC, and AdjustMargin with REQUESTED. -->
    <enum name="MarginReason" encodingType="uint8">
      <validValue name="SETTING" sinceVersion="4">0</validValue>
      <validValue name="AUTOMATIC" sinceVersion="4">1</validValue>
      <validValue name="REQUESTED" sinceVersion="4">2</validValue>
    </enum>
    <enum name="BookAction" encodingType="uint8">
      <validValue name="ADD">0</validValue>
      <validValue name="REDUCE">1</validValue>
      <validValue name="REMOVE">2</validValue>
    </enum>
  </types>

  <!-- ===== Commands (1-19). Each takes one session sequence number and gets one Result ===== -->
  <!-- clientOrderId is optional, at most 36 characters. A market order ignores priceTicks. -->
  <sbe:message name="PlaceOrder" id="1">
    <field name="marketId" id="1" type="uint16"/>
    <field name="side" id="2" type="Side"/>
    <field name="timeInForce" id="3" type="TimeInForce"/>
    <field name="flags" id="4" type="OrderFlags"/>
    <field name="selfTrade" id="5" type="SelfTradeMode"/>
    <field name="priceTicks" id="6" type="int64"/>
    <field name="quantityLots" id="7" type="int64"/>
    <data name="clientOrderId" id="8" type="ShortText"/>
  </sbe:message>
  <!-- PlaceOrder with a trigger (stop or take-profit), a good-till-date expiry, or both. -->
  <sbe:message name="PlaceConditionalOrder" id="2">
    <field name="marketId" id="1" type="uint16"/>
    <field name="side" id="2" type="Side"/>
    <field name="timeInForce" id="3" type="TimeInForce"/>
    <field name="flags" id="4" type="OrderFlags"/>
    <field name="selfTrade" id="5" type="SelfTradeMode"/>
    <field name="priceTicks" id="6" type="int64"/>
    <field name="quantityLots" id="7" type="int64"/>
    <field name="triggerKind" id="8" type="TriggerKind"/>
    <field name="triggerPriceTicks" id="9" type="int64"/>
    <field name="expireTimeMs" id="10" type="int64"/>
    <data name="clientOrderId" id="11" type="ShortText"/>
  </sbe:message>
  <!-- PlaceConditionalOrder with a trigger and more terms. endsWithPosition needs reduceOnly. closePosition needs endsWithPosition,
       a market order and a quantityLots of 0. A market order with a positive callbackPpm is a trailing stop. It fires in the
       direction of triggerKind, that far from the best price since triggerPriceTicks was reached; 0 selects the present price. -->
  <sbe:message name="PlaceStopOrder" id="19" sinceVersion="4">
    <field name="marketId" id="1" type="uint16"/>
    <field name="side" id="2" type="Side"/>
    <field name="timeInForce" id="3" type="TimeInForce"/>
    <field name="flags" id="4" type="OrderFlags"/>
    <field name="selfTrade" id="5" type="SelfTradeMode"/>
    <field name="priceTicks" id="6" type="int64"/>
    <field name="quantityLots" id="7" type="int64"/>
    <field name="triggerKind" id="8" type="TriggerKind"/>
    <field name="triggerPriceTicks" id="9" type="int64"/>
    <field name="expireTimeMs" id="10" type="int64"/>
    <field name="stopFlags" id="11" type="StopFlags"/>
    <field name="callbackPpm" id="12" type="int32"/>
    <data name="clientOrderId" id="13" type="ShortText"/>
  </sbe:message>

  <!-- orderId 0 selects the order by clientOrderId, here and in AmendOrder and OrderQuery. -->
  <sbe:message name="CancelOrder" id="3">
    <field name="orderId" id="1" type="int64"/>
    <data name="clientOrderId" id="2" type="ShortText"/>
  </sbe:message>
  <!-- quantityLots is the new total, fills included. A priceTicks or quantityLots of 0 keeps the present value. -->
  <sbe:message name="AmendOrder" id="4">
    <field name="orderId" id="1" type="int64"/>
    <field name="priceTicks" id="2" type="int64"/>
    <field name="quantityLots" id="3" type="int64"/>
    <data name="clientOrderId" id="4" type="ShortText"/>
  </sbe:message>
  <!-- CancelOrder, but INVALID_PARAMETER unless the order is in marketId (0 means any) and, with requiresTrigger, has a trigger. -->
  <sbe:message name="CancelMatchingOrder" id="10" sinceVersion="3">
    <field name="orderId" id="1" type="int64"/>
    <field name="marketId" id="2" type="uint16"/>
    <field name="requiresTrigger" id="3" type="Flag"/>
    <data name="clientOrderId" id="4" type="ShortText"/>
  </sbe:message>
  <!-- AmendOrder, but INVALID_PARAMETER unless the order has this marketId, side and triggerPriceTicks (-1 means any). -->
  <sbe:message name="AmendMatchingOrder" id="11" sinceVersion="3">
    <field name="orderId" id="1" type="int64"/>
    <field name="priceTicks" id="2" type="int64"/>
    <field name="quantityLots" id="3" type="int64"/>
    <field name="marketId" id="4" type="uint16"/>
    <field name="side" id="5" type="Side"/>
    <field name="triggerPriceTicks" id="6" type="int64"/>
    <data name="clientOrderId" id="7" type="ShortText"/>
  </sbe:message>
  <!-- marketId 0 means all markets. The Result value counts the orders; their events follow in slices. -->
  <sbe:message name="MassCancel" id="5">
    <field name="marketId" id="1" type="uint16"/>
    <field name="side" id="2" type="SideFilter"/>
  </sbe:message>
  <!-- timeoutMs 0 disarms it. marketId 0 means all markets. -->
  <sbe:message name="SetDeadManSwitch" id="6">
    <field name="marketId" id="1" type="uint16"/>
    <field name="timeoutMs" id="2" type="int64"/>
  </sbe:message>
  <!-- MassCancel, but orders with a trigger stay open. -->
  <sbe:message name="MassCancelSparingStops" id="16" sinceVersion="4">
    <field name="marketId" id="1" type="uint16"/>
    <field name="side" id="2" type="SideFilter"/>
  </sbe:message>
  <!-- MassCancel of both sides of one market, for a client without sequence numbers. The account keeps callId for 10 minutes. A
       command with a kept callId that executes after repeatDeadlineMs cancels nothing, and is ALREADY_EXISTS. isDryRun keeps callId
       and cancels nothing. The Result value is the number of selected orders that were open. With ALREADY_EXISTS, its orderId is
       the exchange's last order id before the first command with callId. -->
  <sbe:message name="MassCancelOnce" id="66" sinceVersion="5">
    <field name="callId" id="1" type="int64"/>
    <field name="repeatDeadlineMs" id="2" type="int64"/>
    <field name="marketId" id="3" type="uint16"/>
    <field name="sparesStops" id="4" type="Flag"/>
    <field name="isDryRun" id="5" type="Flag"/>
  </sbe:message>
  <!-- SetDeadManSwitch, but orders with a trigger stay open when it fires. Either message replaces the switch of marketId. -->
  <sbe:message name="SetDeadManSwitchSparingStops" id="17" sinceVersion="4">
    <field name="marketId" id="1" type="uint16"/>
    <field name="timeoutMs" id="2" type="int64"/>
  </sbe:message>
  <!-- Selects the orders that cancel-on-disconnect of this session covers. SESSION covers those that it places from now on. -->
  <sbe:message name="SetDisconnectScope" id="15" sinceVersion="4">
    <field name="scope" id="1" type="DisconnectScope"/>
    <field name="sparesStops" id="2" type="Flag"/>
  </sbe:message>
  <!-- Replaces the quotes that one of the account's groups (0 to 15) has in the market, or changes none. Each side has at most
       64 levels, best price first. The Result value counts the quotes that it placed, changed or removed. -->
  <sbe:message name="MassQuote" id="12" sinceVersion="4">
    <field name="marketId" id="1" type="uint16"/>
    <field name="groupId" id="2" type="uint8"/>
    <group name="bids" id="3">
      <field name="priceTicks" id="4" type="int32"/>
      <field name="lots" id="5" type="int32"/>
    </group>
    <group name="asks" id="6">
      <field name="priceTicks" id="7" type="int32"/>
      <field name="lots" id="8" type="int32"/>
    </group>
  </sbe:message>
  <!-- When the fills of the group's quotes within windowMs reach maxNotional, or buys and sells differ by maxNetNotional, its
       quotes in all markets are cancelled, and it is frozen for freezeMs (0 means until a reset). A limit of 0 is off. If all four
       values are 0, it removes the protection. -->
  <sbe:message name="SetQuoteProtection" id="13" sinceVersion="4">
    <field name="groupId" id="1" type="uint8"/>
    <field name="windowMs" id="2" type="int64"/>
    <field name="freezeMs" id="3" type="int64"/>
    <field name="maxNotional" id="4" type="int64"/>
    <field name="maxNetNotional" id="5" type="int64"/>
  </sbe:message>
  <!-- Ends the group's freeze and its window. -->
  <sbe:message name="ResetQuoteProtection" id="14" sinceVersion="4">
    <field name="groupId" id="1" type="uint8"/>
  </sbe:message>
  <!-- The Result value is the lifetime withdrawn total. -->
  <sbe:message name="Withdraw" id="7">
    <field name="amount" id="1" type="int64"/>
  </sbe:message>
  <!-- Needs the read scope. Acts on the listen key of the session's API key. The Result orderId is its generation, and
       value the milliseconds until it expires, or 0 if it is not valid. -->
  <sbe:message name="UpdateListenKey" id="18" sinceVersion="4">
    <field name="action" id="1" type="ListenKeyAction"/>
  </sbe:message>
  <!-- Needs the oracle scope. Each oracle key is one source. -->
  <sbe:message name="ReportPrices" id="8">
    <group name="prices" id="1">
      <field name="marketId" id="2" type="uint16"/>
      <field name="priceTicks" id="3" type="int64"/>
    </group>
  </sbe:message>
  <!-- Needs the admin scope. commands is a message list of administration commands, executed in order until one
       fails; the Result value counts those executed. The Ed25519 signature covers the bytes of AdminSignatureInput.
       adminSequence must exceed that of every earlier Administer. With INVALID_PARAMETER, the orderId of the Result is
       the id of the field in this schema. -->
  <sbe:message name="Administer" id="9">
    <field name="adminSequence" id="1" type="int64"/>
    <field name="signature" id="2" type="Signature"/>
    <data name="commands" id="3" type="Bytes"/>
  </sbe:message>

  <!-- ===== Commands of margin (41-43), which need the trade scope ===== -->

  <!-- The initial margin in the market becomes at least notional / leverage. 0 selects the margin tiers alone. -->
  <sbe:message name="SetLeverage" id="41" sinceVersion="4">
    <field name="marketId" id="1" type="uint16"/>
    <field name="leverage" id="2" type="int32"/>
  </sbe:message>

  <!-- A change needs no position and no open order in the market. -->
  <sbe:message name="SetMarginMode" id="42" sinceVersion="4">
    <field name="marketId" id="1" type="uint16"/>
    <field name="marginMode" id="2" type="MarginMode"/>
  </sbe:message>

  <!-- Moves cash to an isolated position, or with a negative amount from it. The Result value is the position's cash.
       An optional clientTransferId works as in Transfer. -->
  <sbe:message name="AdjustMargin" id="43" sinceVersion="4">
    <field name="marketId" id="1" type="uint16"/>
    <field name="amount" id="2" type="int64"/>
    <data name="clientTransferId" id="3" type="ShortText"/>
  </sbe:message>

  <!-- ===== Commands of an owner (44-49), which is a trader's account that is no sub-account. With INVALID_PARAMETER, the
       orderId of the Result is the id of the field ===== -->
  <!-- Needs the manage scope. name is unique for the owner, starts with a letter, has letters, digits, '-' and '_', and is not "owner". The Result value is the id of the
       sub-account, also with ALREADY_EXISTS. The gateway sets minId, here and in CreateKey. -->
  <sbe:message name="CreateSubAccount" id="44" sinceVersion="4">
    <field name="minId" id="1" type="int32"/>
    <field name="name" id="2" type="Symbol"/>
  </sbe:message>
  <!-- Needs the manage scope. scopes are among the sender's, and among read, trade and, on the owner's own account, risk. The
       Result value is the key id. KeyQuery returns the secret. -->
  <sbe:message name="CreateKey" id="45" sinceVersion="4">
    <field name="minId" id="1" type="int32"/>
    <field name="accountId" id="2" type="int32"/>
    <field name="scopes" id="3" type="Scopes"/>
  </sbe:message>
  <!-- Needs the manage scope. Revokes another key of the owner's accounts, whose scopes are among the sender's. -->
  <sbe:message name="DeleteKey" id="46" sinceVersion="4">
    <field name="keyId" id="1" type="int32"/>
  </sbe:message>
  <!-- Needs the manage scope. Moves withdrawable cash between two accounts of the owner. The Result value numbers the owner's
       transfers. A repeat of an optional clientTransferId moves nothing and gets the first outcome, also a rejection. An id that
       starts with "tmp-" is kept for 10 minutes, and any other without a time limit. Each kind of command has its own ids. -->
  <sbe:message name="Transfer" id="47" sinceVersion="4">
    <field name="sourceAccountId" id="1" type="int32"/>
    <field name="targetAccountId" id="2" type="int32"/>
    <field name="amount" id="3" type="int64"/>
    <data name="clientTransferId" id="4" type="ShortText"/>
  </sbe:message>
  <!-- Needs the risk scope. targetId is the id of the owner, of one of its accounts or of one of their keys. A stricter state
       cancels orders, and the Result value counts them. -->
  <sbe:message name="SetTradingState" id="48" sinceVersion="4">
    <field name="level" id="1" type="RiskLevel"/>
    <field name="targetId" id="2" type="int32"/>
    <field name="state" id="3" type="TradingState"/>
  </sbe:message>
  <!-- Needs the risk scope. The limits apply in each market, at the mark; 0 is no limit. preventsSelfTrades is only for the level
       OWNER, and makes all its accounts count as one in self-trade prevention. -->
  <sbe:message name="SetRiskLimits" id="49" sinceVersion="4">
    <field name="level" id="1" type="RiskLevel"/>
    <field name="targetId" id="2" type="int32"/>
    <field name="maxOrderNotional" id="3" type="int64"/>
    <field name="maxPositionNotional" id="4" type="int64"/>
    <field name="preventsSelfTrades" id="5" type="Flag"/>
  </sbe:message>
  <!-- A SetRiskLimits that leaves each setting whose keeps flag is YES as it is. The value of such a setting must still be valid. -->
  <sbe:message name="UpdateRiskLimits" id="69" sinceVersion="5">
    <field name="level" id="1" type="RiskLevel"/>
    <field name="targetId" id="2" type="int32"/>
    <field name="maxOrderNotional" id="3" type="int64"/>
    <field name="maxPositionNotional" id="4" type="int64"/>
    <field name="preventsSelfTrades" id="5" type="Flag"/>
    <field name="keepsMaxOrderNotional" id="6" type="Flag"/>
    <field name="keepsMaxPositionNotional" id="7" type="Flag"/>
    <field name="keepsPreventsSelfTrades" id="8" type="Flag"/>
  </sbe:message>

  <!-- Takes the place of Withdraw, Transfer, CreateKey and DeleteKey for an account with an owner key, whose session sends it.
       signature covers the text of OwnerStatement. nonce is a Unix time in milliseconds, within 60 s of the log time and above
       the last one; a repeat of the last request gets its Result again. accountId is the source of a transfer or the account of
       a new key, and targetId the target account or the key to revoke. A new key's publicKey may be zeros. The gateway sets minId.
       Only a transfer may have a clientTransferId, which works as in Transfer and is not signed. Without one, send version 4. -->
  <sbe:message name="OwnerRequest" id="67" sinceVersion="4">
    <field name="minId" id="1" type="int32"/>
    <field name="ownerId" id="2" type="int32"/>
    <field name="nonce" id="3" type="int64"/>
    <field name="action" id="4" type="OwnerAction"/>
    <field name="accountId" id="5" type="int32"/>
    <field name="targetId" id="6" type="int32"/>
    <field name="amount" id="7" type="int64"/>
    <field name="scopes" id="8" type="Scopes"/>
    <field name="publicKey" id="9" type="Bytes32"/>
    <field name="ownerKey" id="10" type="Bytes32"/>
    <field name="signature" id="11" type="Signature"/>
    <data name="clientTransferId" id="12" type="ShortText" sinceVersion="5"/>
  </sbe:message>
  <!-- Withdraw, with a clientTransferId that works as in Transfer. -->
  <sbe:message name="WithdrawOnce" id="68" sinceVersion="4">
    <field name="amount" id="1" type="int64"/>
    <data name="clientTransferId" id="2" type="ShortText"/>
  </sbe:message>

  <!-- ===== Administration commands (20-39) ===== -->
  <!-- Creates the account or changes its limits; 0 selects a default. A deposit also creates its account. Gateways
       enforce requestsPerSecond. -->
  <sbe:message name="SetAccount" id="20">
    <field name="accountId" id="1" type="int32"/>
    <field name="maxOpenOrders" id="2" type="int32"/>
    <field name="requestsPerSecond" id="3" type="int32"/>
  </sbe:message>
  <!-- A keyId is never reused. -->
  <sbe:message name="IssueKey" id="21">
    <field name="keyId" id="1" type="int32"/>
    <field name="accountId" id="2" type="int32"/>
    <field name="scopes" id="3" type="Scopes"/>
  </sbe:message>
  <!-- Ends the sessions of the key. -->
  <sbe:message name="RevokeKey" id="22">
    <field name="keyId" id="1" type="int32"/>
  </sbe:message>
  <!-- Lists a market or changes its parameters. One lot at a price of one tick is worth tickSizeNanos * lotSizeNanos
       / 10^12 cash units, which must be a positive integer; neither size can change. The first tier starts at 0.
       maxPriceTicks * maxPositionLots * that value is at most 2^53; maxPriceTicks 0 selects the largest such price.
       maxBasisPpm bounds the distance of the mark from the index. -->
  <sbe:message name="SetMarket" id="23">
    <field name="marketId" id="1" type="uint16"/>
    <field name="symbol" id="2" type="Symbol"/>
    <field name="tickSizeNanos" id="3" type="int64"/>
    <field name="lotSizeNanos" id="4" type="int64"/>
    <field name="makerFeePpm" id="5" type="int32"/>
    <field name="takerFeePpm" id="6" type="int32"/>
    <field name="priceBandPpm" id="7" type="int32"/>
    <field name="liquidationSlippagePpm" id="8" type="int32"/>
    <field name="liquidationPenaltyPpm" id="9" type="int32"/>
    <field name="maxFundingRatePpm" id="10" type="int32"/>
    <field name="fundingIntervalMs" id="11" type="int64"/>
    <field name="indexTimeoutMs" id="12" type="int64"/>
    <field name="impactNotional" id="13" type="int64"/>
    <field name="maxOrderLots" id="14" type="int64"/>
    <field name="maxPositionLots" id="15" type="int64"/>
    <field name="maxPriceTicks" id="19" type="int64"/>
    <field name="maxOpenInterestLots" id="20" type="int64"/>
    <field name="maxBasisPpm" id="21" type="int32"/>
    <field name="minSourceCount" id="22" type="int32"/>
    <group name="tiers" id="16">
      <field name="minNotional" id="17" type="int64"/>
      <field name="initialMarginPpm" id="18" type="int32"/>
    </group>
  </sbe:message>
  <!-- marketId 0 means all markets. -->
  <sbe:message name="SetMarketMode" id="24">
    <field name="marketId" id="1" type="uint16"/>
    <field name="mode" id="2" type="MarketMode"/>
  </sbe:message>
  <!-- Epochs end at anchorTimeMs + n * epochLengthMs, for each n >= 0. -->
  <sbe:message name="SetEpochSchedule" id="25">
    <field name="anchorTimeMs" id="1" type="int64"/>
    <field name="epochLengthMs" id="2" type="int64"/>
  </sbe:message>
  <!-- Settles funding now at this rate. marketId 0 means all markets. -->
  <sbe:message name="SettleFunding" id="26">
    <field name="marketId" id="1" type="uint16"/>
    <field name="ratePpb" id="2" type="int64"/>
  </sbe:message>
  <sbe:message name="SetWithdrawalsPaused" id="27">
    <field name="isPaused" id="1" type="Flag"/>
  </sbe:message>
  <!-- The time from a lost connection to cancel-on-disconnect. -->
  <sbe:message name="SetDisconnectGrace" id="28">
    <field name="graceMs" id="1" type="int64"/>
  </sbe:message>
  <!-- Like SetAccount, but never creates the account. -->
  <sbe:message name="SetAccountLimits" id="29" sinceVersion="2">
    <field name="accountId" id="1" type="int32"/>
    <field name="maxOpenOrders" id="2" type="int32"/>
    <field name="requestsPerSecond" id="3" type="int32"/>
  </sbe:message>
  <!-- Sets the largest move of the index that needs no confirmation; 0 selects the default. marketId 0 means all markets. -->
  <sbe:message name="SetMaxIndexMove" id="30" sinceVersion="6">
    <field name="marketId" id="1" type="uint16"/>
    <field name="maxIndexMovePpm" id="2" type="int32"/>
  </sbe:message>
  <!-- Sets the index from the fresh sources that agree with priceTicks, and drops the reports of those that do not. -->
  <sbe:message name="ConfirmIndex" id="31" sinceVersion="6">
    <field name="marketId" id="1" type="uint16"/>
    <field name="priceTicks" id="2" type="int64"/>
  </sbe:message>
  <!-- Closes every position of the market at priceTicks, cancels its orders and delists it. -->
  <sbe:message name="SettleMarket" id="35" sinceVersion="2">
    <field name="marketId" id="1" type="uint16"/>
    <field name="priceTicks" id="2" type="int64"/>
  </sbe:message>
  <!-- Lets one market draw at most capPpm of the insurance fund in a window. -->
  <sbe:message name="SetInsuranceCap" id="36" sinceVersion="4">
    <field name="capPpm" id="1" type="int32"/>
    <field name="windowMs" id="2" type="int64"/>
  </sbe:message>
  <!-- Defines or changes a fee tier from 1 to 15. No tier's rebate may exceed any tier's takerFeePpm. -->
  <sbe:message name="SetFeeTier" id="37" sinceVersion="4">
    <field name="feeTier" id="1" type="int32"/>
    <field name="makerFeePpm" id="2" type="int32"/>
    <field name="takerFeePpm" id="3" type="int32"/>
  </sbe:message>
  <!-- Assigns a defined tier, or 0 for the rates of the markets, to an owner and its sub-accounts. -->
  <sbe:message name="AssignFeeTier" id="38" sinceVersion="4">
    <field name="accountId" id="1" type="int32"/>
    <field name="feeTier" id="2" type="int32"/>
  </sbe:message>

  <!-- ===== Result (40), on the GATEWAY route ===== -->
  <!-- position is the input position of the batch that first executed the request. For an order, value is its filled
       notional. A resend gets the same Result under the present connectionId, but with a workCount of 0.
       workCount is the number of match steps that the command took. reason is why the order closed, and otherwise PLACED.
       isRetry marks a web order that repeats an earlier request exactly, and so has placed nothing. It is null for a duplicate of
       an order whose request the engine does not have. -->
  <sbe:message name="Result" id="40">
    <field name="sessionId" id="1" type="int32"/>
    <field name="connectionId" id="2" type="int32"/>
    <field name="sequence" id="3" type="int64"/>
    <field name="position" id="4" type="int64"/>
    <field name="code" id="5" type="ResultCode"/>
    <field name="status" id="6" type="OrderStatus"/>
    <field name="orderId" id="7" type="int64"/>
    <field name="filledLots" id="8" type="int64"/>
    <field name="remainingLots" id="9" type="int64"/>
    <field name="value" id="10" type="int64"/>
    <field name="timeMs" id="11" type="OptionalInt64" sinceVersion="2"/>
    <field name="workCount" id="12" type="OptionalInt32" sinceVersion="2"/>
    <field name="reason" id="13" type="OrderReason" sinceVersion="4"/>
    <field name="isRetry" id="14" type="Flag" sinceVersion="4"/>
  </sbe:message>

  <!-- ===== Market stream (50-59), on the MARKET route. sequence starts at 1 and has no gaps ===== -->
  <!-- ADD puts the order at the back of its level, and its sequence is the priority of the order. If the order is in
       the book already (an amend that loses priority), ADD moves it. remainingLots is absolute. -->
  <sbe:message name="BookEvent" id="50">
    <field name="sequence" id="1" type="int64"/>
    <field name="marketId" id="2" type="uint16"/>
    <field name="action" id="3" type="BookAction"/>
    <field name="side" id="4" type="Side"/>
    <field name="orderId" id="5" type="int64"/>
    <field name="priceTicks" id="6" type="int64"/>
    <field name="remainingLots" id="7" type="int64"/>
  </sbe:message>
  <!-- Also reduces or removes the maker order, unless kind is DELEVERAGE. The sequence is the trade id. -->
  <sbe:message name="TradeEvent" id="51">
    <field name="sequence" id="1" type="int64"/>
    <field name="marketId" id="2" type="uint16"/>
    <field name="takerSide" id="3" type="Side"/>
    <field name="kind" id="4" type="FillKind"/>
    <field name="makerOrderId" id="5" type="int64"/>
    <field name="takerOrderId" id="6" type="int64"/>
    <field name="priceTicks" id="7" type="int64"/>
    <field name="lots" id="8" type="int64"/>
    <field name="makerRemainingLots" id="9" type="int64"/>
    <field name="timeMs" id="10" type="int64"/>
  </sbe:message>
  <sbe:message name="PriceEvent" id="52">
    <field name="sequence" id="1" type="int64"/>
    <field name="marketId" id="2" type="uint16"/>
    <field name="mode" id="3" type="MarketMode"/>
    <field name="indexPriceTicks" id="4" type="int64"/>
    <field name="markPriceTicks" id="5" type="int64"/>
    <field name="timeMs" id="6" type="int64"/>
  </sbe:message>
  <sbe:message name="FundingEvent" id="53">
    <field name="sequence" id="1" type="int64"/>
    <field name="marketId" id="2" type="uint16"/>
    <field name="ratePpb" id="3" type="int64"/>
    <field name="indexPriceTicks" id="4" type="int64"/>
    <field name="timeMs" id="5" type="int64"/>
  </sbe:message>

  <!-- ===== Account stream (60-64), on the ACCOUNT route. sequence starts at 1 and has no gaps ===== -->
  <!-- Only an order with stopFlags or a callbackPpm gets the event with those two fields and extremePriceTicks, which is as in OrdersReply. -->
  <sbe:message name="OrderEvent" id="60">
    <field name="sequence" id="1" type="int64"/>
    <field name="marketId" id="2" type="uint16"/>
    <field name="side" id="3" type="Side"/>
    <field name="timeInForce" id="4" type="TimeInForce"/>
    <field name="flags" id="5" type="OrderFlags"/>
    <field name="status" id="6" type="OrderStatus"/>
    <field name="reason" id="7" type="OrderReason"/>
    <field name="orderId" id="8" type="int64"/>
    <field name="priceTicks" id="9" type="int64"/>
    <field name="quantityLots" id="10" type="int64"/>
    <field name="filledLots" id="11" type="int64"/>
    <field name="timeMs" id="13" type="OptionalInt64" sinceVersion="2"/>
    <field name="filledNotional" id="14" type="OptionalInt64" sinceVersion="2"/>
    <field name="triggerPriceTicks" id="15" type="OptionalInt32" sinceVersion="2"/>
    <field name="triggerKind" id="16" type="TriggerKind" sinceVersion="2"/>
    <field name="hasTriggered" id="17" type="Flag" sinceVersion="2"/>
    <field name="expireTimeMs" id="18" type="OptionalInt64" sinceVersion="2"/>
    <field name="stopFlags" id="19" type="StopFlags" sinceVersion="4"/>
    <field name="callbackPpm" id="20" type="OptionalInt32" sinceVersion="4"/>
    <field name="extremePriceTicks" id="21" type="OptionalInt32" sinceVersion="5"/>
    <data name="clientOrderId" id="12" type="ShortText"/>
  </sbe:message>
  <!-- positionLots, positionCost and cash are the values after the fill. The fee of a LIQUIDATION fill is the penalty, which goes to the insurance fund.
       isolatedCash is the part of cash that all isolated positions hold, and positionCash that of this one. An account that
       has never chosen a leverage or a margin mode gets the event without the last three fields. -->
  <sbe:message name="FillEvent" id="61">
    <field name="sequence" id="1" type="int64"/>
    <field name="accountId" id="2" type="int32"/>
    <field name="marketId" id="3" type="uint16"/>
    <field name="side" id="4" type="Side"/>
    <field name="kind" id="5" type="FillKind"/>
    <field name="tradeId" id="6" type="int64"/>
    <field name="orderId" id="7" type="int64"/>
    <field name="priceTicks" id="8" type="int64"/>
    <field name="lots" id="9" type="int64"/>
    <field name="fee" id="10" type="int64"/>
    <field name="realizedPnl" id="11" type="int64"/>
    <field name="positionLots" id="12" type="int64"/>
    <field name="positionCost" id="13" type="int64"/>
    <field name="cash" id="14" type="int64"/>
    <field name="timeMs" id="15" type="int64"/>
    <field name="isolatedCash" id="16" type="OptionalInt64" sinceVersion="4"/>
    <field name="positionCash" id="17" type="OptionalInt64" sinceVersion="4"/>
    <field name="marginMode" id="18" type="MarginMode" sinceVersion="4"/>
  </sbe:message>
  <sbe:message name="BalanceEvent" id="62">
    <field name="sequence" id="1" type="int64"/>
    <field name="marketId" id="2" type="uint16"/>
    <field name="reason" id="3" type="BalanceReason"/>
    <field name="amount" id="4" type="int64"/>
    <field name="cash" id="5" type="int64"/>
    <field name="timeMs" id="6" type="int64"/>
    <field name="isolatedCash" id="7" type="OptionalInt64" sinceVersion="4"/>
    <field name="isolatedMarketId" id="8" type="OptionalInt32" sinceVersion="5" description="The market of the isolated position whose cash changed, which the next fields describe; otherwise 0"/>
    <field name="positionLots" id="9" type="OptionalInt64" sinceVersion="5"/>
    <field name="positionCost" id="10" type="OptionalInt64" sinceVersion="5"/>
    <field name="positionCash" id="11" type="OptionalInt64" sinceVersion="5"/>
  </sbe:message>

  <!-- amount has moved to the market's isolated position, which leaves cash unchanged. The other fields are the values after
       the event, as in a FillEvent. -->
  <sbe:message name="MarginEvent" id="63" sinceVersion="4">
    <field name="sequence" id="1" type="int64"/>
    <field name="marketId" id="2" type="uint16"/>
    <field name="reason" id="3" type="MarginReason"/>
    <field name="marginMode" id="4" type="MarginMode"/>
    <field name="leverage" id="5" type="int32"/>
    <field name="amount" id="6" type="int64"/>
    <field name="positionLots" id="7" type="int64"/>
    <field name="positionCost" id="8" type="int64"/>
    <field name="cash" id="9" type="int64"/>
    <field name="isolatedCash" id="10" type="int64"/>
    <field name="positionCash" id="11" type="int64"/>
    <field name="timeMs" id="12" type="int64"/>
  </sbe:message>

  <!-- ===== Queries (70-79, 96-99) and replies (80-95). A query changes nothing and gets one reply, or a QueryError ===== -->
  <!-- Private queries (70-72) read the account of the session and are linearizable. -->
  <sbe:message name="AccountQuery" id="70">
  </sbe:message>
  <!-- Open orders, at most 500 a page. marketId 0 means all markets. An empty cursor starts; the reply carries the
       next one, empty at the end. -->
  <sbe:message name="OrdersQuery" id="71">
    <field name="marketId" id="1" type="uint16"/>
    <field name="maxCount" id="2" type="uint16"/>
    <data name="cursor" id="3" type="Bytes"/>
  </sbe:message>
  <!-- An OrdersQuery for only the orders with a trigger, fired or not. -->
  <sbe:message name="StopsQuery" id="98" sinceVersion="4">
    <field name="marketId" id="1" type="uint16"/>
    <field name="maxCount" id="2" type="uint16"/>
    <data name="cursor" id="3" type="Bytes"/>
  </sbe:message>
  <!-- Answered by an OrdersReply with at most one order. -->
  <sbe:message name="OrderQuery" id="72">
    <field name="orderId" id="1" type="int64"/>
    <data name="clientOrderId" id="2" type="ShortText"/>
  </sbe:message>
  <!-- A private query. -->
  <sbe:message name="QuoteGroupQuery" id="77" sinceVersion="4">
    <field name="groupId" id="1" type="uint8"/>
  </sbe:message>
  <!-- marketId 0 means all markets. -->
  <sbe:message name="MarketsQuery" id="73">
    <field name="marketId" id="1" type="uint16"/>
  </sbe:message>
  <!-- The best levels of each side, at most 1,000. -->
  <sbe:message name="DepthQuery" id="74">
    <field name="marketId" id="1" type="uint16"/>
    <field name="levelCount" id="2" type="uint16"/>
  </sbe:message>
  <!-- One page of the resting orders of a market, at most 1,000. The pages, overwritten by the stream from the
       sequence of the first page, give the book. -->
  <sbe:message name="BookQuery" id="75">
    <field name="marketId" id="1" type="uint16"/>
    <field name="maxCount" id="2" type="uint16"/>
    <data name="cursor" id="3" type="Bytes"/>
  </sbe:message>
  <sbe:message name="ExchangeQuery" id="76">
  </sbe:message>
  <!-- A private query. A sub-account gets only the rows that apply to it, and a key without the read scope only the fees. -->
  <sbe:message name="OwnerQuery" id="78" sinceVersion="4">
    <field name="accountId" id="1" type="int32" description="0 selects the account of the session. Another value needs the admin scope"/>
  </sbe:message>
  <!-- A private query about an unrevoked key that CreateKey made. Only the key that sent that command gets the reply. -->
  <sbe:message name="KeyQuery" id="79" sinceVersion="4">
    <field name="keyId" id="1" type="int32"/>
  </sbe:message>
  <!-- Asks for an unrevoked key that has a public key. -->
  <sbe:message name="PublicKeyQuery" id="97" sinceVersion="4">
    <field name="keyId" id="1" type="int32"/>
  </sbe:message>
  <!-- secret is as in KeyReply, and is zeros except in the answer to a RequestSecret. -->
  <sbe:message name="PublicKeyReply" id="94" sinceVersion="4">
    <field name="keyId" id="1" type="int32"/>
    <field name="accountId" id="2" type="int32"/>
    <field name="publicKey" id="3" type="Bytes32"/>
    <field name="secret" id="4" type="Bytes32"/>
    <data name="exchangeId" id="5" type="Bytes"/>
  </sbe:message>
  <!-- The first accounts with ids from minAccountId to maxAccountId, until the reply has 1,000 rows or more. -->
  <sbe:message name="AccountsQuery" id="99" sinceVersion="4">
    <field name="minAccountId" id="1" type="int32"/>
    <field name="maxAccountId" id="2" type="int32"/>
  </sbe:message>
  <!-- nextAccountId is the minAccountId of the next page, or -1 after the last. positions has the nonzero ones. -->
  <sbe:message name="AccountsReply" id="95" sinceVersion="4">
    <field name="nextAccountId" id="1" type="int32"/>
    <group name="accounts" id="2">
      <field name="accountId" id="3" type="int32"/>
      <field name="cash" id="4" type="int64"/>
      <field name="equity" id="5" type="int64"/>
      <field name="depositedTotal" id="6" type="int64"/>
      <field name="withdrawnTotal" id="7" type="int64"/>
    </group>
    <group name="positions" id="8">
      <field name="accountId" id="9" type="int32"/>
      <field name="marketId" id="10" type="uint16"/>
      <field name="lots" id="11" type="int64"/>
      <field name="cost" id="12" type="int64"/>
      <field name="markPriceTicks" id="13" type="int64"/>
    </group>
  </sbe:message>
  <sbe:message name="QueryError" id="80">
    <field name="code" id="1" type="ResultCode"/>
  </sbe:message>
  <!-- sequence is that of the last event of the account. lots and cost are negative for a short position.
       cash and equity include the isolated positions; the margins and withdrawable do not. margins has the markets with a chosen
       leverage, isolated margin or isolated cash, and the amounts of each one's isolated position. -->
  <sbe:message name="AccountReply" id="81">
    <field name="accountId" id="1" type="int32"/>
    <field name="sequence" id="2" type="int64"/>
    <field name="cash" id="3" type="int64"/>
    <field name="equity" id="4" type="int64"/>
    <field name="initialMargin" id="5" type="int64"/>
    <field name="maintenanceMargin" id="6" type="int64"/>
    <field name="withdrawable" id="7" type="int64"/>
    <field name="depositedTotal" id="8" type="int64"/>
    <field name="withdrawnTotal" id="9" type="int64"/>
    <field name="openOrderCount" id="10" type="int32"/>
    <group name="positions" id="11">
      <field name="marketId" id="12" type="uint16"/>
      <field name="lots" id="13" type="int64"/>
      <field name="cost" id="14" type="int64"/>
      <field name="markPriceTicks" id="15" type="int64"/>
      <field name="openBuyLots" id="16" type="int64"/>
      <field name="openSellLots" id="17" type="int64"/>
    </group>
    <group name="margins" id="18" sinceVersion="4">
      <field name="marketId" id="19" type="uint16"/>
      <field name="marginMode" id="20" type="MarginMode"/>
      <field name="leverage" id="21" type="int32"/>
      <field name="cash" id="22" type="int64"/>
      <field name="equity" id="23" type="int64"/>
      <field name="withdrawable" id="24" type="int64"/>
    </group>
  </sbe:message>
  <!-- updateTimeMs is the time of the last event of the order, or 0 if that is unknown. reason is why the order
       closed, or PLACED if it is open or that is unknown. requestedLots is
       the quantity that a reduce-only order with a clientOrderId was placed with, before any cut, and otherwise 0.
       extremePriceTicks is the best price that an active trailing stop has followed, and otherwise 0. -->
  <sbe:message name="OrdersReply" id="82">
    <field name="sequence" id="1" type="int64"/>
    <group name="orders" id="2">
      <field name="orderId" id="3" type="int64"/>
      <field name="marketId" id="4" type="uint16"/>
      <field name="side" id="5" type="Side"/>
      <field name="timeInForce" id="6" type="TimeInForce"/>
      <field name="flags" id="7" type="OrderFlags"/>
      <field name="status" id="8" type="OrderStatus"/>
      <field name="priceTicks" id="9" type="int64"/>
      <field name="quantityLots" id="10" type="int64"/>
      <field name="filledLots" id="11" type="int64"/>
      <field name="filledNotional" id="12" type="int64"/>
      <field name="triggerPriceTicks" id="13" type="int64"/>
      <field name="expireTimeMs" id="14" type="int64"/>
      <field name="createTimeMs" id="15" type="int64"/>
      <field name="updateTimeMs" id="19" type="OptionalInt64" sinceVersion="2"/>
      <field name="requestedLots" id="20" type="OptionalInt32" sinceVersion="2"/>
      <field name="reason" id="21" type="OrderReason" sinceVersion="2"/>
      <field name="selfTrade" id="22" type="SelfTradeMode" sinceVersion="2"/>
      <field name="triggerKind" id="23" type="TriggerKind" sinceVersion="2"/>
      <field name="hasTriggered" id="24" type="Flag" sinceVersion="2"/>
      <field name="stopFlags" id="25" type="StopFlags" sinceVersion="4"/>
      <field name="callbackPpm" id="26" type="OptionalInt32" sinceVersion="4"/>
      <field name="extremePriceTicks" id="27" type="OptionalInt32" sinceVersion="4"/>
      <data name="clientOrderId" id="16" type="ShortText"/>
    </group>
    <data name="cursor" id="18" type="Bytes"/>
  </sbe:message>
  <!-- notional and netNotional (buys less sells) are the fills of the present window. -->
  <sbe:message name="QuoteGroupReply" id="87" sinceVersion="4">
    <field name="windowMs" id="1" type="int64"/>
    <field name="freezeMs" id="2" type="int64"/>
    <field name="maxNotional" id="3" type="int64"/>
    <field name="maxNetNotional" id="4" type="int64"/>
    <field name="notional" id="5" type="int64"/>
    <field name="netNotional" id="6" type="int64"/>
    <field name="isFrozen" id="7" type="Flag"/>
  </sbe:message>
  <!-- unconfirmedPriceTicks is a reported price that awaits confirmation, or 0. The index is stale while there is one, and
       unconfirmedMoveCount counts how often that began. -->
  <sbe:message name="MarketsReply" id="83">
    <group name="markets" id="1">
      <field name="marketId" id="2" type="uint16"/>
      <field name="mode" id="3" type="MarketMode"/>
      <field name="symbol" id="4" type="Symbol"/>
      <field name="tickSizeNanos" id="5" type="int64"/>
      <field name="lotSizeNanos" id="6" type="int64"/>
      <field name="makerFeePpm" id="7" type="int32"/>
      <field name="takerFeePpm" id="8" type="int32"/>
      <field name="priceBandPpm" id="9" type="int32"/>
      <field name="liquidationSlippagePpm" id="10" type="int32"/>
      <field name="liquidationPenaltyPpm" id="11" type="int32"/>
      <field name="maxFundingRatePpm" id="12" type="int32"/>
      <field name="fundingIntervalMs" id="13" type="int64"/>
      <field name="indexTimeoutMs" id="14" type="int64"/>
      <field name="impactNotional" id="15" type="int64"/>
      <field name="maxOrderLots" id="16" type="int64"/>
      <field name="maxPositionLots" id="17" type="int64"/>
      <field name="sequence" id="18" type="int64"/>
      <field name="indexPriceTicks" id="19" type="int64"/>
      <field name="markPriceTicks" id="20" type="int64"/>
      <field name="lastPriceTicks" id="21" type="int64"/>
      <field name="fundingRatePpb" id="22" type="int64"/>
      <field name="nextFundingTimeMs" id="23" type="int64"/>
      <field name="openInterestLots" id="24" type="int64"/>
      <field name="restingOrderCount" id="25" type="int64"/>
      <field name="maxPriceTicks" id="31" type="int64"/>
      <field name="maxOpenInterestLots" id="32" type="int64"/>
      <field name="maxBasisPpm" id="33" type="int32"/>
      <field name="minSourceCount" id="34" type="int32"/>
      <field name="indexTimeMs" id="35" type="int64"/>
      <field name="insuranceDrawn" id="40" type="OptionalInt64" sinceVersion="4"/>
      <field name="listingNumber" id="50" type="OptionalInt32" sinceVersion="4"/>
      <field name="maxIndexMovePpm" id="51" type="OptionalInt32" sinceVersion="6"/>
      <field name="unconfirmedPriceTicks" id="52" type="OptionalInt64" sinceVersion="6"/>
      <field name="unconfirmedMoveCount" id="53" type="OptionalInt64" sinceVersion="6"/>
    </group>
    <group name="tiers" id="27">
      <field name="marketId" id="28" type="uint16"/>
      <field name="minNotional" id="29" type="int64"/>
      <field name="initialMarginPpm" id="30" type="int32"/>
    </group>
  </sbe:message>
  <!-- The levels after the market event with this sequence, best first. -->
  <sbe:message name="DepthReply" id="84">
    <field name="sequence" id="1" type="int64"/>
    <field name="marketId" id="2" type="uint16"/>
    <group name="bids" id="3">
      <field name="priceTicks" id="4" type="int64"/>
      <field name="lots" id="5" type="int64"/>
    </group>
    <group name="asks" id="7">
      <field name="priceTicks" id="8" type="int64"/>
      <field name="lots" id="9" type="int64"/>
    </group>
  </sbe:message>
  <sbe:message name="BookReply" id="85">
    <field name="sequence" id="1" type="int64"/>
    <field name="marketId" id="2" type="uint16"/>
    <group name="orders" id="3">
      <field name="orderId" id="4" type="int64"/>
      <field name="side" id="5" type="Side"/>
      <field name="priceTicks" id="6" type="int64"/>
      <field name="remainingLots" id="7" type="int64"/>
      <field name="priority" id="8" type="int64"/>
    </group>
    <data name="cursor" id="10" type="Bytes"/>
  </sbe:message>
  <sbe:message name="ExchangeReply" id="86">
    <field name="position" id="1" type="int64"/>
    <field name="timeMs" id="2" type="int64"/>
    <field name="rulesVersion" id="3" type="int32"/>
    <field name="accountCount" id="4" type="int32"/>
    <field name="maxAccountId" id="5" type="int32"/>
    <field name="maxKeyId" id="6" type="int32"/>
    <field name="sessionCount" id="7" type="int32"/>
    <field name="restingOrderCount" id="8" type="int64"/>
    <field name="stateBytes" id="9" type="int64"/>
    <field name="depositCursor" id="10" type="int64"/>
    <field name="depositedTotal" id="11" type="int64"/>
    <field name="withdrawnTotal" id="12" type="int64"/>
    <field name="insuranceCash" id="13" type="int64"/>
    <field name="feeCash" id="14" type="int64"/>
    <field name="fillCount" id="15" type="int64"/>
    <field name="liquidationCount" id="16" type="int64"/>
    <field name="bankruptcyCount" id="17" type="int64"/>
    <field name="deleverageCount" id="18" type="int64"/>
    <field name="epochAnchorTimeMs" id="19" type="int64"/>
    <field name="epochLengthMs" id="20" type="int64"/>
    <field name="adminSequence" id="21" type="OptionalInt64" sinceVersion="2"/>
    <field name="nextAccountId" id="30" type="OptionalInt32" sinceVersion="2"/>
    <field name="areWithdrawalsPaused" id="50" type="Flag" sinceVersion="4"/>
    <field name="insuranceCapPpm" id="40" type="OptionalInt32" sinceVersion="4"/>
    <field name="insuranceWindowMs" id="41" type="OptionalInt64" sinceVersion="4"/>
    <field name="insuranceCap" id="42" type="OptionalInt64" sinceVersion="4"/>
    <field name="maxEngineAccountId" id="60" type="OptionalInt32" sinceVersion="5"/>
    <field name="maxEngineKeyId" id="61" type="OptionalInt32" sinceVersion="5"/>
  </sbe:message>
  <!-- keys are the unrevoked ones that CreateKey made. controls are those that restrict anything, by (level, targetId). They end at 16,384, which only keys from the administrator can exceed. -->
  <sbe:message name="OwnerReply" id="88" sinceVersion="4">
    <field name="ownerId" id="1" type="int32"/>
    <field name="feeTier" id="2" type="int32"/>
    <group name="feeTiers" id="3">
      <field name="feeTier" id="4" type="int32"/>
      <field name="makerFeePpm" id="5" type="int32"/>
      <field name="takerFeePpm" id="6" type="int32"/>
    </group>
    <group name="subAccounts" id="7">
      <field name="accountId" id="8" type="int32"/>
      <field name="name" id="9" type="Symbol"/>
      <field name="createTimeMs" id="10" type="int64"/>
      <field name="cash" id="11" type="int64"/>
    </group>
    <group name="keys" id="12">
      <field name="keyId" id="13" type="int32"/>
      <field name="accountId" id="14" type="int32"/>
      <field name="creatorKeyId" id="15" type="int32"/>
      <field name="scopes" id="16" type="Scopes"/>
      <field name="publicKey" id="24" type="Bytes32" description="Zeros if the key has none"/>
    </group>
    <group name="controls" id="17">
      <field name="level" id="18" type="RiskLevel"/>
      <field name="targetId" id="19" type="int32"/>
      <field name="state" id="20" type="TradingState"/>
      <field name="maxOrderNotional" id="21" type="int64"/>
      <field name="maxPositionNotional" id="22" type="int64"/>
      <field name="preventsSelfTrades" id="23" type="Flag"/>
    </group>
  </sbe:message>
  <!-- The key's secret is the lowercase hexadecimal form of secret, which the gateway sets. -->
  <sbe:message name="KeyReply" id="89" sinceVersion="4">
    <field name="keyId" id="1" type="int32"/>
    <field name="creatorKeyId" id="2" type="int32"/>
    <field name="secret" id="3" type="Bytes32"/>
  </sbe:message>
</sbe:messageSchema>
