<?xml version="1.0" encoding="UTF-8"?>
<!-- Frames between a gateway shard and an operator (170-219). -->
<sbe:messageSchema xmlns:sbe="http://fixprotocol.io/2016/sbe" xmlns:xi="http://www.w3.org/2001/XInclude"
                   package="com.lucerna.exchange.protocol.sbe" id="4" version="1" byteOrder="littleEndian">
  <xi:include href="common-types.xml"/>
  <types>
    <!-- STANDBY is an operator of a cluster that is not yet active; RETIRED is one whose cluster has handed off. -->
    <enum name="OperatorRole" encodingType="uint8">
      <validValue name="RECOVERING">0</validValue>
      <validValue name="FOLLOWER">1</validValue>
      <validValue name="LEADER">2</validValue>
      <validValue name="STANDBY">3</validValue>
      <validValue name="RETIRED">4</validValue>
    </enum>
    <enum name="Admission" encodingType="uint8">
      <validValue name="ALL">0</validValue>
      <validValue name="RISK_REDUCING_ONLY">1</validValue>
      <validValue name="NONE">2</validValue>
    </enum>
  </types>

  <!-- ===== Order port ===== -->
  <sbe:message name="ShardHello" id="170">
    <field name="shardId" id="1" type="uint16"/>
  </sbe:message>
  <!-- Sent on connection, on each change and every 50 ms. LEADER means ready for inputs: a shard uses the LEADER
       with the highest (generation, term), and resends all that is unanswered whenever that pair, or its link,
       changes. nextGeneration is the announced or succeeding cluster, or 0. -->
  <sbe:message name="OperatorStatus" id="171">
    <field name="generation" id="1" type="int32"/>
    <field name="term" id="2" type="int64"/>
    <field name="role" id="3" type="OperatorRole"/>
    <field name="admission" id="4" type="Admission"/>
    <field name="isDiskFull" id="5" type="Flag"/>
    <field name="verifiedPosition" id="6" type="int64"/>
    <field name="timeMs" id="7" type="int64"/>
    <field name="nextGeneration" id="8" type="int32"/>
  </sbe:message>
  <!-- A message list of inputs, at most 64 KiB, starting with a SourceInput. Dropped unless the operator leads that
       generation and term. -->
  <sbe:message name="Inputs" id="172">
    <field name="generation" id="1" type="int32"/>
    <field name="term" id="2" type="int64"/>
    <data name="inputs" id="3" type="LongBytes"/>
  </sbe:message>
  <!-- Verified output records with the GATEWAY route of this shard. (term, logIndex) is the watermark that the shard
       witnesses. -->
  <sbe:message name="Outputs" id="173">
    <field name="generation" id="1" type="int32"/>
    <field name="term" id="2" type="int64"/>
    <field name="logIndex" id="3" type="int64"/>
    <field name="position" id="4" type="int64"/>
    <field name="timeMs" id="5" type="int64"/>
    <data name="records" id="6" type="LongBytes"/>
  </sbe:message>
  <!-- Linearizable on the order port. On the feed port it reads some verified position. -->
  <sbe:message name="LinkQuery" id="174">
    <field name="readId" id="1" type="int64"/>
    <field name="accountId" id="2" type="int32"/>
    <data name="query" id="3" type="Bytes"/>
  </sbe:message>
  <!-- An empty reply means that this operator cannot answer; the shard asks again. -->
  <sbe:message name="LinkReply" id="175">
    <field name="readId" id="1" type="int64"/>
    <field name="position" id="2" type="int64"/>
    <data name="reply" id="3" type="LongBytes"/>
  </sbe:message>
  <!-- The shard adopts the term, drops unreleased outputs of lower terms, and replies. -->
  <sbe:message name="WitnessRequest" id="176">
    <field name="generation" id="1" type="int32"/>
    <field name="term" id="2" type="int64"/>
  </sbe:message>
  <sbe:message name="WitnessReply" id="177">
    <field name="generation" id="1" type="int32"/>
    <field name="term" id="2" type="int64"/>
    <field name="releasedTerm" id="3" type="int64"/>
    <field name="releasedLogIndex" id="4" type="int64"/>
  </sbe:message>

  <!-- ===== Feed port: ShardHello, OperatorStatus, LinkQuery and LinkReply too ===== -->
  <!-- Replays the stream from fromSequence (0: nothing), then sends it live. A repeat restarts it. For FILLS,
       fromSequence is an input position. -->
  <sbe:message name="StreamSubscribe" id="190">
    <field name="stream" id="1" type="StreamKind"/>
    <field name="key" id="2" type="int32"/>
    <field name="fromSequence" id="3" type="int64"/>
  </sbe:message>
  <sbe:message name="StreamUnsubscribe" id="191">
    <field name="stream" id="1" type="StreamKind"/>
    <field name="key" id="2" type="int32"/>
  </sbe:message>
  <!-- Answers StreamSubscribe before its records. nextSequence 0 means that the next event names it. -->
  <sbe:message name="StreamStart" id="192">
    <field name="stream" id="1" type="StreamKind"/>
    <field name="key" id="2" type="int32"/>
    <field name="nextSequence" id="3" type="int64"/>
    <field name="hasGap" id="4" type="Flag"/>
  </sbe:message>
  <!-- Verified output records of the subscribed streams, through this position. -->
  <sbe:message name="StreamRecords" id="193">
    <field name="position" id="1" type="int64"/>
    <data name="records" id="2" type="LongBytes"/>
  </sbe:message>
</sbe:messageSchema>
