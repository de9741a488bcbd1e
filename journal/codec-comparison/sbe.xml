<?xml version="1.0" encoding="UTF-8"?>
<sbe:messageSchema xmlns:sbe="http://fixprotocol.io/2016/sbe" package="sbe" id="1" version="0" byteOrder="littleEndian">
<types>
<composite name="messageHeader"><type name="blockLength" primitiveType="uint16"/><type name="templateId" primitiveType="uint16"/><type name="schemaId" primitiveType="uint16"/><type name="version" primitiveType="uint16"/></composite>
<composite name="groupSizeEncoding"><type name="blockLength" primitiveType="uint16"/><type name="numInGroup" primitiveType="uint16"/></composite>
<composite name="text"><type name="length" primitiveType="uint16"/><type name="varData" primitiveType="uint8" length="0" characterEncoding="UTF-8"/></composite>
<composite name="blob"><type name="length" primitiveType="uint32" maxValue="1073741824"/><type name="varData" primitiveType="uint8" length="0"/></composite>
</types>
<sbe:message name="Report" id="1"><field name="state" id="1" type="uint8"/><field name="markerEpoch" id="2" type="int64"/><field name="sendingEpoch" id="3" type="int64"/><field name="unopenedEpoch" id="4" type="int64"/><field name="roundTripNanos" id="5" type="int64"/><field name="sentBytes" id="6" type="int64"/><field name="seedSent" id="7" type="int64"/><field name="seedTotal" id="8" type="int64"/>
<group name="seals" id="9"><field name="id" id="1" type="int64"/></group><group name="copies" id="10"><field name="own" id="1" type="uint8"/><data name="location" id="2" type="text"/></group><data name="detail" id="11" type="text"/></sbe:message>
<sbe:message name="Epoch" id="2"><field name="epoch" id="1" type="int64"/><field name="openedAt" id="2" type="int64"/><field name="topologyEpoch" id="3" type="int64"/>
<group name="clocks" id="4"><field name="high" id="1" type="int64"/><field name="low" id="2" type="int64"/><field name="nanos" id="3" type="int64"/><data name="node" id="4" type="text"/></group></sbe:message>
<!-- SBE has no nested messages: the epoch record follows as a second message, and baseEnd is left out. -->
<sbe:message name="Manifest" id="3"><field name="generation" id="1" type="int64"/><field name="epoch" id="2" type="int64"/><field name="placedBefore" id="3" type="int64"/><field name="ageMargin" id="4" type="int64"/><field name="session" id="5" type="int64"/><field name="frameCount" id="6" type="int32"/><field name="recordCount" id="7" type="int64"/><field name="previousChain" id="8" type="int64"/><field name="topologyEpoch" id="9" type="int64"/><field name="savedEpoch" id="10" type="int64"/><field name="isSealed" id="11" type="uint8"/>
<group name="streams" id="12"><field name="logPosition" id="1" type="int64"/><field name="fingerprint" id="2" type="int64"/><field name="chain" id="3" type="int64"/></group>
<group name="blobs" id="13"><field name="high" id="1" type="int64"/><field name="low" id="2" type="int64"/><field name="byteCount" id="3" type="int64"/></group></sbe:message>
<sbe:message name="Frame" id="4"><field name="timeline" id="1" type="int32"/><field name="generation" id="2" type="int64"/><field name="baseEpoch" id="3" type="int64"/><field name="kind" id="4" type="uint8"/><field name="high" id="5" type="int64"/><field name="low" id="6" type="int64"/><field name="frameIndex" id="7" type="int32"/><field name="compression" id="8" type="uint8"/><field name="contentBytes" id="9" type="int32"/><field name="checksum" id="10" type="int32"/><data name="source" id="11" type="text"/><data name="payload" id="12" type="blob"/></sbe:message>
</sbe:messageSchema>
