<?xml version="1.0" encoding="UTF-8"?>
<!-- Frames between a client and a gateway (130-169). A frame is a uint32 length and one message. Result, the market
     and account events, and DepthReply (the conflated feed) are frames too, unchanged. -->
<sbe:messageSchema xmlns:sbe="http://fixprotocol.io/2016/sbe" xmlns:xi="http://www.w3.org/2001/XInclude"
                   package="com.lucerna.exchange.protocol.sbe" id="3" version="6" byteOrder="littleEndian">
  <xi:include href="common-types.xml"/>
  <types>
    <enum name="RefusalReason" encodingType="uint8">
      <validValue name="NO_MAJORITY">0</validValue>
      <validValue name="OVERLOADED">1</validValue>
      <validValue name="RATE_LIMITED">2</validValue>
      <validValue name="DISK_FULL">3</validValue>
    </enum>
    <enum name="CloseReason" encodingType="uint8">
      <validValue name="PROTOCOL_ERROR">0</validValue>
      <validValue name="SUPERSEDED">1</validValue>
      <validValue name="KEY_REVOKED">2</validValue>
      <validValue name="SLOW_READER">3</validValue>
      <validValue name="IDLE_TIMEOUT">4</validValue>
      <validValue name="LOGGED_OUT">5</validValue>
      <validValue name="SESSION_LOST">6</validValue>
    </enum>
    <!-- FILLS needs the admin scope. -->
    <enum name="FeedKind" encodingType="uint8">
      <validValue name="MARKET">1</validValue>
      <validValue name="ACCOUNT">2</validValue>
      <validValue name="FILLS">3</validValue>
      <validValue name="DEPTH">4</validValue>
    </enum>
    <enum name="SubscriptionStatus" encodingType="uint8">
      <validValue name="ACTIVE">0</validValue>
      <validValue name="GAP">1</validValue>
      <validValue name="REJECTED">2</validValue>
    </enum>
  </types>

  <!-- ===== Client to gateway (130-149) ===== -->
  <!-- A session is (keyId, slot). connectionNumber must exceed that of each earlier login of the session; Unix
       microseconds serve. proof is HMAC-SHA256, keyed by the ASCII secret, of the challenge followed by the 15 bytes
       of the fields before proof. -->
  <sbe:message name="Login" id="130">
    <field name="keyId" id="1" type="int32"/>
    <field name="slot" id="2" type="uint16"/>
    <field name="cancelOnDisconnect" id="3" type="Flag"/>
    <field name="connectionNumber" id="4" type="int64"/>
    <field name="proof" id="5" type="Bytes32"/>
  </sbe:message>
  <!-- May precede the Login of an owner's key. The connection then reads and streams this sub-account, and may send no Requests. -->
  <sbe:message name="SelectSubAccount" id="145" sinceVersion="4">
    <field name="subAccountId" id="1" type="int32"/>
  </sbe:message>
  <!-- Takes the place of the Login, for a key that has a public key. signature covers a text of OwnerStatement. The answer is a ReadReply
       with a PublicKeyReply or a QueryError, or a ReadRefused. The client then closes the connection, and logs in with the secret. -->
  <sbe:message name="RequestSecret" id="146" sinceVersion="4">
    <field name="keyId" id="1" type="int32"/>
    <field name="signature" id="2" type="Signature"/>
  </sbe:message>
  <!-- commands is a message list of at most 256 commands, numbered from firstSequence; numbers increase strictly on
       a connection. The client holds the outcome of every number up to confirmedSequence, and sends no number over
       confirmedSequence + windowSize. expiresAtMs is a log time or a negated request time; 0 selects 5 s from the receipt. -->
  <sbe:message name="Requests" id="131">
    <field name="firstSequence" id="1" type="int64"/>
    <field name="confirmedSequence" id="2" type="int64"/>
    <field name="expiresAtMs" id="3" type="int64"/>
    <data name="commands" id="4" type="Bytes"/>
  </sbe:message>
  <sbe:message name="Read" id="132">
    <field name="readId" id="1" type="int64"/>
    <data name="query" id="2" type="Bytes"/>
  </sbe:message>
  <!-- fromSequence is the first event expected; 0 starts with the next one. levelCount and intervalMs apply to
       DEPTH. A repeat replaces the subscription. -->
  <sbe:message name="Subscribe" id="133">
    <field name="feed" id="1" type="FeedKind"/>
    <field name="marketId" id="2" type="uint16"/>
    <field name="fromSequence" id="3" type="int64"/>
    <field name="levelCount" id="4" type="uint16"/>
    <field name="intervalMs" id="5" type="int32"/>
  </sbe:message>
  <sbe:message name="Unsubscribe" id="134">
    <field name="feed" id="1" type="FeedKind"/>
    <field name="marketId" id="2" type="uint16"/>
  </sbe:message>
  <!-- Ends the connection without cancel-on-disconnect. -->
  <sbe:message name="Logout" id="135">
  </sbe:message>
  <!-- Either side sends one after 5 s without sending, and may close after 15 s without receiving. timeMs is the log
       time as the gateway knows it. From a client it is 0, or any other value to ask for a HeartbeatReply. -->
  <sbe:message name="Heartbeat" id="136">
    <field name="timeMs" id="1" type="int64"/>
    <field name="requestTimeMs" id="20" type="OptionalInt64" sinceVersion="4" description="The request time, or 0 if there is none"/>
  </sbe:message>
  <!-- May precede the Login of a session whose connection with cancelOnDisconnect ended durationMs ago, if the Hello has
       acceptsAbsence. From the grace period plus 1,000 ms, the orders are cancelled before the login. -->
  <sbe:message name="Absence" id="149" sinceVersion="4">
    <field name="durationMs" id="1" type="int32"/>
  </sbe:message>

  <!-- ===== Gateway to client (150-169) ===== -->
  <!-- The first frame of a connection. historyId changes when the exchange is restored with a loss. A client that saw
       another value must discard its books, orders, positions and unanswered requests, and resume no stream. -->
  <sbe:message name="Hello" id="150">
    <field name="gatewayIndex" id="1" type="uint16"/>
    <field name="challenge" id="2" type="Bytes32"/>
    <field name="historyId" id="3" type="OptionalInt64" sinceVersion="2"/>
    <field name="acceptsAbsence" id="30" type="Flag" sinceVersion="4"/>
    <field name="answersHeartbeats" id="31" type="Flag" sinceVersion="4"/>
    <field name="hasFeedStall" id="32" type="Flag" sinceVersion="6" description="This gateway's feeds are stalled, or were within 5 s"/>
  </sbe:message>
  <!-- The gateway's own and immediate answer to a Heartbeat with a timeMs other than 0, if the Hello has answersHeartbeats. -->
  <sbe:message name="HeartbeatReply" id="159" sinceVersion="4">
    <field name="clientTimeMs" id="1" type="int64" description="The timeMs of that Heartbeat"/>
  </sbe:message>
  <!-- lastSequence is the last executed number of the session, and timeMs the log time. Unless ACCEPTED, the
       connection closes; with STALE_CONNECTION, connectionNumber is the number to exceed. -->
  <sbe:message name="LoginReply" id="151">
    <field name="status" id="1" type="LoginStatus"/>
    <field name="scopes" id="2" type="Scopes"/>
    <field name="accountId" id="3" type="int32"/>
    <field name="windowSize" id="4" type="int32"/>
    <field name="connectionNumber" id="5" type="int64"/>
    <field name="lastSequence" id="6" type="int64"/>
    <field name="timeMs" id="7" type="int64"/>
    <field name="requestTimeMs" id="20" type="OptionalInt64" sinceVersion="4" description="The request time, or 0 if there is none"/>
    <field name="ownerId" id="21" type="OptionalInt32" sinceVersion="5" description="The account whose budgets the session uses: accountId or its owner"/>
    <field name="requestsPerSecond" id="22" type="OptionalInt32" sinceVersion="5" description="That account's rate limit at the login"/>
  </sbe:message>
  <!-- These requests never take effect. -->
  <sbe:message name="Refused" id="152">
    <field name="firstSequence" id="1" type="int64"/>
    <field name="count" id="2" type="uint16"/>
    <field name="reason" id="3" type="RefusalReason"/>
    <field name="retryAfterMs" id="4" type="int32"/>
  </sbe:message>
  <!-- These requests were in flight when the majority was lost. A Result for each follows when it returns. -->
  <sbe:message name="OutcomeUnknown" id="153">
    <field name="firstSequence" id="1" type="int64"/>
    <field name="count" id="2" type="uint16"/>
    <field name="isCutOff" id="3" type="Flag" sinceVersion="2" description="The gateway reaches no leader, as with NO_MAJORITY; another gateway may"/>
  </sbe:message>
  <sbe:message name="ReadReply" id="154">
    <field name="readId" id="1" type="int64"/>
    <field name="position" id="2" type="int64"/>
    <data name="reply" id="3" type="LongBytes" semanticType="MESSAGE"/>
  </sbe:message>
  <sbe:message name="ReadRefused" id="155">
    <field name="readId" id="1" type="int64"/>
    <field name="reason" id="2" type="RefusalReason"/>
  </sbe:message>
  <!-- Precedes the events of a subscription. GAP, at any time, means that events before nextSequence are no longer
       available: the stream continues from nextSequence and the client reads a snapshot. nextSequence 0 means that
       the next event names it. On FILLS it is an input position, and ACTIVE repeats as that advances. -->
  <sbe:message name="SubscriptionReply" id="156">
    <field name="feed" id="1" type="FeedKind"/>
    <field name="marketId" id="2" type="uint16"/>
    <field name="status" id="3" type="SubscriptionStatus"/>
    <field name="nextSequence" id="4" type="int64"/>
    <field name="subscribeNumber" id="5" type="OptionalInt64" sinceVersion="3"/>
  </sbe:message>

  <!-- Sent once a second for a subscription that has no events, while its source is current. The client has been sent
       every event before nextSequence. -->
  <sbe:message name="StreamHeartbeat" id="164" sinceVersion="4">
    <field name="feed" id="1" type="FeedKind"/>
    <field name="marketId" id="2" type="uint16"/>
    <field name="nextSequence" id="3" type="int64"/>
    <field name="subscribeNumber" id="4" type="int64"/>
  </sbe:message>
  <!-- The gateway will stop. The client logs in at another gateway, then closes this connection. -->
  <sbe:message name="Draining" id="157">
  </sbe:message>
  <sbe:message name="Closing" id="158">
    <field name="reason" id="1" type="CloseReason"/>
    <data name="message" id="2" type="ShortText"/>
  </sbe:message>
  <!-- This busy session shares a thread with more than its share of the load. The client may move as after Draining.
       Otherwise nothing changes. -->
  <sbe:message name="Rebalance" id="165" sinceVersion="2">
  </sbe:message>
  <!-- This session has unanswered requests, and the gateway has heard no operator for 300 ms, or one of its feeds has
       stalled for 2 s. The client may try another gateway, as after Draining. Otherwise nothing changes. -->
  <sbe:message name="CutOff" id="166" sinceVersion="2">
    <field name="isFeedOnly" id="1" type="Flag" sinceVersion="6" description="The gateway reaches the leader, and only a feed has stalled"/>
  </sbe:message>
  <!-- The API key's listen keys before this generation have ended. Sent only on the slots of the web API. -->
  <sbe:message name="ListenKeyEnded" id="169" sinceVersion="4">
    <field name="generation" id="1" type="int32"/>
  </sbe:message>
</sbe:messageSchema>
