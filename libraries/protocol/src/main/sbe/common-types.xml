<?xml version="1.0" encoding="UTF-8"?>
<!-- Types shared by all schemas. Template ids are unique across the schemas. docs/schema-changes.md says how to
     extend them. -->
<types>
  <composite name="messageHeader">
    <type name="blockLength" primitiveType="uint8"/>
    <type name="templateId" primitiveType="uint8"/>
    <type name="schemaId" primitiveType="uint8"/>
    <type name="version" primitiveType="uint8"/>
  </composite>
  <composite name="groupSizeEncoding">
    <type name="blockLength" primitiveType="uint16"/>
    <type name="numInGroup" primitiveType="uint16"/>
  </composite>
  <composite name="ShortText">
    <type name="length" primitiveType="uint8"/>
    <type name="varData" primitiveType="uint8" length="0" characterEncoding="US-ASCII"/>
  </composite>
  <composite name="Bytes">
    <type name="length" primitiveType="uint16"/>
    <type name="varData" primitiveType="uint8" length="0"/>
  </composite>
  <composite name="LongBytes">
    <type name="length" primitiveType="uint32" maxValue="8388608"/>
    <type name="varData" primitiveType="uint8" length="0"/>
  </composite>
  <!-- For appended fields: these read as 0 from a message of an earlier version. -->
  <type name="OptionalInt32" primitiveType="int32" presence="optional" nullValue="0"/>
  <type name="OptionalInt64" primitiveType="int64" presence="optional" nullValue="0"/>
  <type name="Bytes32" primitiveType="uint8" length="32"/>
  <type name="Signature" primitiveType="uint8" length="64"/>
  <type name="Symbol" primitiveType="char" length="24" characterEncoding="US-ASCII"/>
  <enum name="Flag" encodingType="uint8">
    <validValue name="NO">0</validValue>
    <validValue name="YES">1</validValue>
  </enum>
  <set name="Scopes" encodingType="uint8">
    <choice name="read">0</choice>
    <choice name="trade">1</choice>
    <choice name="withdraw">2</choice>
    <choice name="oracle">3</choice>
    <choice name="admin">4</choice>
    <choice name="risk" sinceVersion="4">5</choice>
    <choice name="manage" sinceVersion="4">6</choice>
  </set>
  <!-- MARKET and ACCOUNT equal the output routes. FILLS is every FillEvent of every account; it has no sequence of
       its own. -->
  <enum name="StreamKind" encodingType="uint8">
    <validValue name="MARKET">1</validValue>
    <validValue name="ACCOUNT">2</validValue>
    <validValue name="FILLS">3</validValue>
  </enum>
  <enum name="LoginStatus" encodingType="uint8">
    <validValue name="ACCEPTED">0</validValue>
    <validValue name="UNKNOWN_KEY">1</validValue>
    <validValue name="STALE_CONNECTION">2</validValue>
    <validValue name="BAD_PROOF">3</validValue>
    <validValue name="UNAVAILABLE">4</validValue>
    <validValue name="WRONG_SLOT">5</validValue>
    <validValue name="UNSUPPORTED_VERSION">6</validValue>
    <validValue name="UNKNOWN_SUB_ACCOUNT" sinceVersion="4">7</validValue>
  </enum>
</types>
