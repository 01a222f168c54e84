<?xml version="1.0" encoding="UTF-8"?>
<!-- Messages between the Raft nodes of one cluster. The link authenticates the sender.
     An ancestry is the rest of a frame: the int64 id of the confirmed branch, and those of all branches of the log in ascending order.
     A node that tracks no branches sends none, as in version 0, whose readers ignore it. -->
<sbe:messageSchema xmlns:sbe="http://fixprotocol.io/2016/sbe" package="com.lucerna.exchange.consensus.codec" id="9"
                   version="1" byteOrder="littleEndian">
  <types>
    <composite name="messageHeader">
      <type name="blockLength" primitiveType="uint8"/>
      <type name="templateId" primitiveType="uint8"/>
      <type name="schemaId" primitiveType="uint8"/>
      <type name="version" primitiveType="uint8"/>
    </composite>
    <enum name="Flag" encodingType="uint8">
      <validValue name="NO">0</validValue>
      <validValue name="YES">1</validValue>
    </enum>
    <enum name="AppendStatus" encodingType="uint8">
      <validValue name="ACCEPTED">0</validValue>
      <validValue name="MISMATCH">1</validValue>
      <validValue name="LOG_FULL">2</validValue>
      <validValue name="PRUNED" description="The follower can compare only from resumeIndex, its base index">3</validValue>
      <validValue name="ANCESTRY_REQUIRED" sinceVersion="1" description="The follower ignores this leader until a LeaderAncestry has its confirmed branch">4</validValue>
    </enum>
    <enum name="RecoveryStatus" encodingType="uint8">
      <validValue name="ANSWERED">0</validValue>
      <validValue name="DECLINED">1</validValue>
    </enum>
  </types>

  <!-- The rest of the frame is entries of entryTerm, each [uint32 type code << 24 | payload length][payload]. -->
  <sbe:message name="AppendRequest" id="1">
    <field name="term" id="1" type="int64"/>
    <field name="previousIndex" id="2" type="int64"/>
    <field name="previousTerm" id="3" type="int64"/>
    <field name="entryTerm" id="4" type="int64"/>
    <field name="commitIndex" id="5" type="int64"/>
    <field name="durableIndex" id="6" type="int64" description="Of the leader's own disk"/>
    <field name="streamId" id="7" type="int32" description="Changes whenever the leader restarts replication to this follower"/>
    <field name="activeVoterMask" id="8" type="uint8" description="The voters that the leader has heard recently, itself included"/>
    <field name="isReplyRequired" id="9" type="Flag"/>
    <field name="isAtBase" id="10" type="Flag" description="The leader holds no entry at or before previousIndex"/>
  </sbe:message>
  <!-- Between two followers it is a receipt: the sender holds the leader's entries through resumeIndex, durably or not.
       A node that tracks branches appends the int64 id of the latest confirmed one that it has synced. -->
  <sbe:message name="AppendReply" id="2">
    <field name="term" id="1" type="int64"/>
    <field name="incarnation" id="2" type="int64"/>
    <field name="durableMatchIndex" id="3" type="int64"/>
    <field name="resumeIndex" id="4" type="int64" description="The last matching index or, after MISMATCH, the last that can match"/>
    <field name="resumeTerm" id="5" type="int64" description="The follower's term at resumeIndex after MISMATCH"/>
    <field name="streamId" id="6" type="int32"/>
    <field name="status" id="7" type="AppendStatus"/>
    <field name="isRecovered" id="8" type="Flag"/>
  </sbe:message>

  <!-- An ancestry follows. It goes only to a follower that has asked for it, or has reported an earlier branch. -->
  <sbe:message name="LeaderAncestry" id="12" sinceVersion="1">
    <field name="term" id="1" type="int64"/>
    <field name="storedBranchId" id="2" type="int64" description="The follower stores the ancestry through this confirmed branch"/>
  </sbe:message>

  <!-- An ancestry follows. -->
  <sbe:message name="VoteRequest" id="3">
    <field name="term" id="1" type="int64" description="In a pre-vote, the term that the sender would adopt"/>
    <field name="lastTerm" id="2" type="int64"/>
    <field name="lastIndex" id="3" type="int64"/>
    <field name="isPreVote" id="4" type="Flag"/>
  </sbe:message>
  <sbe:message name="VoteReply" id="4">
    <field name="term" id="1" type="int64"/>
    <field name="isGranted" id="2" type="Flag"/>
  </sbe:message>
  <sbe:message name="PreVoteReply" id="5">
    <field name="term" id="1" type="int64"/>
    <field name="grantedTerm" id="2" type="int64" description="0 if the pre-vote is denied"/>
  </sbe:message>
  <!-- The successor starts an election without a pre-vote. With successorId -1 the leader has stepped down. -->
  <sbe:message name="StepDown" id="6">
    <field name="term" id="1" type="int64"/>
    <field name="successorId" id="2" type="int8"/>
  </sbe:message>

  <!-- On the control link, while a follower's AppendReply is late. They extend a contact, and never establish one. -->
  <sbe:message name="Heartbeat" id="10">
    <field name="term" id="1" type="int64"/>
    <field name="activeVoterMask" id="2" type="uint8"/>
  </sbe:message>
  <sbe:message name="HeartbeatReply" id="11">
    <field name="term" id="1" type="int64"/>
    <field name="incarnation" id="2" type="int64"/>
  </sbe:message>

  <!-- The incarnation's REJOIN entry is committed, and durable on the receiver. -->
  <sbe:message name="RejoinGrant" id="7">
    <field name="term" id="1" type="int64"/>
    <field name="incarnation" id="2" type="int64"/>
  </sbe:message>
  <sbe:message name="RecoveryRequest" id="8">
    <field name="term" id="1" type="int64" description="The term to adopt, or 0 to ask only whether a leader exists"/>
    <field name="nonce" id="2" type="int64"/>
  </sbe:message>
  <!-- An ancestry follows. -->
  <sbe:message name="RecoveryReply" id="9">
    <field name="term" id="1" type="int64"/>
    <field name="nonce" id="2" type="int64"/>
    <field name="lastTerm" id="3" type="int64"/>
    <field name="lastIndex" id="4" type="int64"/>
    <field name="status" id="5" type="RecoveryStatus"/>
    <field name="isIntact" id="6" type="Flag" description="An empty or damaged disk does not count toward a majority"/>
  </sbe:message>
</sbe:messageSchema>
