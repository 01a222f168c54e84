<?xml version="1.0" encoding="UTF-8"?>
<!-- Inputs of the engine (100-119), which the log stores, and its outputs about sessions (120-129), on the GATEWAY
     route. -->
<sbe:messageSchema xmlns:sbe="http://fixprotocol.io/2016/sbe" xmlns:xi="http://www.w3.org/2001/XInclude"
                   package="com.lucerna.exchange.protocol.sbe" id="2" version="6" byteOrder="littleEndian">
  <xi:include href="common-types.xml"/>
  <types>
    <enum name="IgnoreReason" encodingType="uint8">
      <validValue name="STALE_CONNECTION">0</validValue>
      <validValue name="OUT_OF_ORDER">1</validValue>
      <validValue name="WINDOW_FULL">2</validValue>
      <validValue name="MALFORMED">3</validValue>
    </enum>
    <enum name="SessionEndReason" encodingType="uint8">
      <validValue name="SUPERSEDED">0</validValue>
      <validValue name="KEY_REVOKED">1</validValue>
      <validValue name="GATEWAY_LOST">2</validValue>
    </enum>
  </types>
  <!-- Names the gateway shard that sent the inputs after it. Their GATEWAY outputs carry this key. -->
  <sbe:message name="SourceInput" id="100">
    <field name="shardId" id="1" type="uint16"/>
  </sbe:message>
  <!-- Accepted if connectionNumber exceeds that of the session, which starts a new connectionId. A repeat, with
       equal connectionNumber and loginId, gets the same connectionId. loginId is chosen by the gateway, is unique,
       and returns in the LoginOutput. -->
  <sbe:message name="LoginInput" id="101">
    <field name="keyId" id="1" type="int32"/>
    <field name="slot" id="2" type="uint16"/>
    <field name="cancelOnDisconnect" id="3" type="Flag"/>
    <field name="connectionNumber" id="4" type="int64"/>
    <field name="loginId" id="5" type="int64"/>
  </sbe:message>
  <!-- A LoginInput with one more field. If subAccountId is a sub-account of the key's account, the LoginOutput has that
       accountId, so that the gateway serves its reads. A gateway sends it only to a leader that runs rules version 5 or later. -->
  <sbe:message name="SubAccountLoginInput" id="110" sinceVersion="4">
    <field name="keyId" id="1" type="int32"/>
    <field name="slot" id="2" type="uint16"/>
    <field name="cancelOnDisconnect" id="3" type="Flag"/>
    <field name="connectionNumber" id="4" type="int64"/>
    <field name="loginId" id="5" type="int64"/>
    <field name="subAccountId" id="6" type="int32"/>
  </sbe:message>
  <!-- commands is a message list with consecutive sequence numbers from firstSequence. The previous number forwarded
       on this connection is firstSequence - 1 - skippedCount. Numbers up to the last one of the session are resends
       and get their stored Result; the others execute only if that previous number is the last one of the session.
       The client holds every result up to firstSequence - 1 - unconfirmedCount, and the engine discards those. After a
       nonzero expiresAtMs a request takes its number and gets EXPIRED. -->
  <sbe:message name="RequestsInput" id="102">
    <field name="sessionId" id="1" type="int32"/>
    <field name="connectionId" id="2" type="int32"/>
    <field name="firstSequence" id="3" type="int64"/>
    <field name="skippedCount" id="4" type="int32"/>
    <field name="unconfirmedCount" id="5" type="uint16"/>
    <field name="expiresAtMs" id="6" type="int64"/>
    <data name="commands" id="7" type="Bytes"/>
  </sbe:message>
  <sbe:message name="DisconnectInput" id="103">
    <field name="sessionId" id="1" type="int32"/>
    <field name="connectionId" id="2" type="int32"/>
    <field name="isCleanLogout" id="3" type="Flag"/>
  </sbe:message>
  <!-- Logged by the leader, never by a gateway. Ignored unless depositNumber is the deposit cursor + 1; the first is
       1. -->
  <sbe:message name="DepositInput" id="104">
    <field name="depositNumber" id="1" type="int64"/>
    <field name="accountId" id="2" type="int32"/>
    <field name="amount" id="3" type="int64"/>
  </sbe:message>
  <!-- A DepositInput to an account that the registry has assigned to ownerKey. The first creates the account, and a key with the same id. -->
  <sbe:message name="OwnerDepositInput" id="111" sinceVersion="4">
    <field name="depositNumber" id="1" type="int64"/>
    <field name="accountId" id="2" type="int32"/>
    <field name="amount" id="3" type="int64"/>
    <field name="ownerKey" id="4" type="Bytes32"/>
  </sbe:message>
  <!-- Names the registry's request that created a deposit, or that funding's first deposit in a batch. The engine ignores it. It lets a
       registry that has lost the deposit recognize a repetition. -->
  <sbe:message name="DepositRequestInput" id="117" sinceVersion="5">
    <field name="depositNumber" id="1" type="int64"/>
    <field name="requestId" id="2" type="int64"/>
    <field name="isFromWallet" id="3" type="Flag"/>
  </sbe:message>
  <!-- Disconnects every session whose present connection is on this shard. Sent by a shard when it starts, and by
       the leader, before rules version 4, when the lease of a shard expires. -->
  <sbe:message name="ShardLostInput" id="105">
    <field name="shardId" id="1" type="uint16"/>
  </sbe:message>
  <!-- Logged by the leader as the first input of each batch: the time on which durations run. -->
  <sbe:message name="SteadyTimeInput" id="119" sinceVersion="4">
    <field name="steadyTimeMs" id="1" type="int64"/>
  </sbe:message>
  <!-- Logged by the leader as the next input of a batch, while the operators' clocks differ from log time. The true
       time lies between these two offsets from the batch's log time. -->
  <sbe:message name="ClockInput" id="106" sinceVersion="2">
    <field name="earliestOffsetMs" id="1" type="int64"/>
    <field name="latestOffsetMs" id="2" type="int64"/>
  </sbe:message>
  <!-- Logged by the leader, before the gateways' inputs, in each batch that it appends while no client can send a
       request. durationMs is how long it knows that to have lasted. -->
  <sbe:message name="OutageInput" id="107" sinceVersion="3">
    <field name="durationMs" id="1" type="int32"/>
  </sbe:message>
  <!-- A DisconnectInput without a clean logout, with the steady time (latest time under rules version 4) at which the connection
       ended. A gateway sends it only to a leader that runs rules version 4 or later. It sends timeMs relative to the
       sending, so at most 0, and the leader adds its time of receipt. -->
  <sbe:message name="TimedDisconnectInput" id="108" sinceVersion="3">
    <field name="sessionId" id="1" type="int32"/>
    <field name="connectionId" id="2" type="int32"/>
    <field name="timeMs" id="3" type="int64"/>
  </sbe:message>
  <!-- A client's Absence. It precedes the LoginInput with the same keyId, slot and connectionNumber. A gateway sends it
       only to a leader that runs rules version 5 or later. -->
  <sbe:message name="AbsenceInput" id="116" sinceVersion="4">
    <field name="keyId" id="1" type="int32"/>
    <field name="slot" id="2" type="uint16"/>
    <field name="connectionNumber" id="3" type="int64"/>
    <field name="durationMs" id="4" type="int32"/>
  </sbe:message>
  <!-- A ShardLostInput that the leader logs when a lease expires. The connections ended elapsedMs earlier. -->
  <sbe:message name="TimedShardLostInput" id="115" sinceVersion="3">
    <field name="shardId" id="1" type="uint16"/>
    <field name="elapsedMs" id="2" type="int32"/>
  </sbe:message>
  <!-- Logged by the leader, before the gateways' inputs, in each batch that it appends while its state is near the
       limit of its memory. -->
  <sbe:message name="MemoryPressureInput" id="109" sinceVersion="3"/>
  <!-- Logged by the leader, before the gateways' inputs, in each batch that it appends while gateways are silent and still hold their
       leases. Bit n % 8 of byte n / 8 of gatewayMask is gateway n. Each has been silent for at least durationMs. -->
  <sbe:message name="SilentGatewaysInput" id="118" sinceVersion="5">
    <field name="gatewayMask" id="1" type="Bytes32"/>
    <field name="durationMs" id="2" type="int32"/>
  </sbe:message>
  <!-- Logged by the leader, before the gateways' inputs, while the engine has pending work. It applies to the rest of its batch. A
       budget that is not positive selects its default. -->
  <sbe:message name="WorkBudgetInput" id="114" sinceVersion="6">
    <field name="outputBudget" id="1" type="int32" description="The outputs after which a part of the batch defers work, at most 32,768"/>
    <field name="sliceBudget" id="2" type="int32" description="The budget of the risk scan during a gain hold, at most 65,536"/>
  </sbe:message>
  <!-- connectionNumber is the highest that the session has seen. -->
  <sbe:message name="LoginOutput" id="120">
    <field name="loginId" id="1" type="int64"/>
    <field name="status" id="2" type="LoginStatus"/>
    <field name="scopes" id="3" type="Scopes"/>
    <field name="sessionId" id="4" type="int32"/>
    <field name="connectionId" id="5" type="int32"/>
    <field name="accountId" id="6" type="int32"/>
    <field name="requestsPerSecond" id="7" type="int32"/>
    <field name="connectionNumber" id="8" type="int64"/>
    <field name="lastSequence" id="9" type="int64"/>
    <field name="position" id="20" type="OptionalInt64" sinceVersion="4" description="The input position of an accepted login"/>
    <field name="listenKeyGeneration" id="21" type="OptionalInt32" sinceVersion="4" description="0 unless the slot is the web API's"/>
    <field name="ownerId" id="22" type="OptionalInt32" sinceVersion="4" description="0 unless accountId is a sub-account, which shares this account's requestsPerSecond"/>
  </sbe:message>
  <!-- A RequestsInput took no effect. After OUT_OF_ORDER the gateway resends from its first unanswered request. -->
  <sbe:message name="RequestsIgnoredOutput" id="121">
    <field name="sessionId" id="1" type="int32"/>
    <field name="connectionId" id="2" type="int32"/>
    <field name="firstSequence" id="3" type="int64"/>
    <field name="reason" id="4" type="IgnoreReason"/>
  </sbe:message>
  <!-- Sent to the shard of that connection. -->
  <sbe:message name="SessionEndedOutput" id="122">
    <field name="sessionId" id="1" type="int32"/>
    <field name="connectionId" id="2" type="int32"/>
    <field name="reason" id="3" type="SessionEndReason"/>
  </sbe:message>
  <!-- Sent to all shards when the rate limit of an existing account changes, at this input position. -->
  <sbe:message name="AccountChangedOutput" id="128" sinceVersion="4">
    <field name="accountId" id="1" type="int32"/>
    <field name="requestsPerSecond" id="2" type="int32"/>
    <field name="position" id="3" type="int64"/>
  </sbe:message>
  <!-- Sent to the shard of each connection that an API key has on a slot of the web API, when its listen key ends. -->
  <sbe:message name="KeyChangedOutput" id="129" sinceVersion="4">
    <field name="sessionId" id="1" type="int32"/>
    <field name="connectionId" id="2" type="int32"/>
    <field name="listenKeyGeneration" id="3" type="int32"/>
  </sbe:message>
  <!-- Sent to all shards when an API key is revoked. -->
  <sbe:message name="KeyRevokedOutput" id="127" sinceVersion="5">
    <field name="keyId" id="1" type="int32"/>
  </sbe:message>
</sbe:messageSchema>
