package com.lucerna.exchange.protocol;

import com.lucerna.exchange.protocol.MessageLayout.Block;
import com.lucerna.exchange.protocol.MessageLayout.Part;
import com.lucerna.exchange.protocol.sbe.MessageHeaderDecoder;
import java.nio.ByteOrder;
import org.agrona.MutableDirectBuffer;

/** The versions of the schemas, which advance together, and the conversion of a message to an earlier one. */
public final class MessageVersions {
    public static final int FIRST = 1;
    public static final int LATEST = MessageHeaderDecoder.SCHEMA_VERSION;

    /** That of the oldest release with which this one links. */
    private static final int OLDEST_LINKED = 5;

    /** Follows the name of a peer that is older than that release. */
    public static final String OLD_RELEASE_REFUSAL =
            " runs a release before 2dc7f208; upgrade the exchange to 2dc7f208 first, or stop all of its servers and start them on this release";

    private final MutableDirectBuffer buffer;
    private final int sourceVersion;
    private final int targetVersion;
    private int readOffset;
    private int writeOffset;

    private MessageVersions(MutableDirectBuffer buffer, int messageOffset, int targetVersion) {
        this.buffer = buffer;
        this.targetVersion = targetVersion;
        sourceVersion = Messages.getVersion(buffer, messageOffset);
        readOffset = messageOffset + Messages.HEADER_BYTES;
        writeOffset = readOffset;
    }

    public static boolean isSupported(int version) {
        return version >= FIRST && version <= LATEST;
    }

    /** Returns whether a peer is too old, given {@code version} of a message that has changed in the oldest linked release. */
    public static boolean isOldRelease(int version) {
        return version < OLDEST_LINKED;
    }

    /**
     * Removes the fields added after {@code version} from a well-formed message, in place, and returns its new length.
     *
     * @throws IllegalArgumentException if the message itself was added after {@code version}
     */
    public static int downgradeMessage(MutableDirectBuffer buffer, int offset, int length, int version) {
        if (Messages.getVersion(buffer, offset) <= version) {
            return length;
        }
        int templateId = Messages.getTemplateId(buffer, offset);
        MessageLayout layout = MessageLayout.findLayout(templateId);
        if (layout == null || layout.getFirstVersion() > version) {
            throw new IllegalArgumentException("templateId=" + templateId + " does not exist in version=" + version);
        }
        var conversion = new MessageVersions(buffer, offset, version);
        conversion.convertBlock(layout.block(), Messages.getBlockLength(buffer, offset));
        buffer.putInt(offset, layout.packHeader(version), ByteOrder.LITTLE_ENDIAN);
        return conversion.writeOffset - offset;
    }

    /** Applies {@link #downgradeMessage} to a list of {@link OutputRecord}s, and returns the list's new length. */
    public static int downgradeRecords(MutableDirectBuffer buffer, int offset, int length, int version) {
        if (version == LATEST) {
            return length;
        }
        int writeOffset = offset;
        for (int readOffset = offset; readOffset < offset + length; ) {
            int oldLength = OutputRecord.getMessageLength(buffer, readOffset);
            int newLength = downgradeMessage(buffer, readOffset + OutputRecord.HEADER_BYTES, oldLength, version);
            if (newLength != oldLength) {
                OutputRecord.putHeader(
                        buffer,
                        readOffset,
                        OutputRecord.getRoute(buffer, readOffset),
                        OutputRecord.getKey(buffer, readOffset),
                        newLength);
            }
            moveBytes(buffer, readOffset, writeOffset, OutputRecord.HEADER_BYTES + newLength);
            readOffset += OutputRecord.HEADER_BYTES + oldLength;
            writeOffset += OutputRecord.HEADER_BYTES + newLength;
        }
        return writeOffset - offset;
    }

    private void convertBlock(Block block, int blockLength) {
        keepBytes(block.getLength(targetVersion));
        readOffset += blockLength - block.getLength(targetVersion);
        for (Part part : block.parts()) {
            if (part.firstVersion() <= sourceVersion) {
                int partOffset = writeOffset;
                convertPart(part);
                if (part.firstVersion() > targetVersion) {
                    writeOffset = partOffset;
                }
            }
        }
    }

    private void convertPart(Part part) {
        Block row = part.row();
        if (row == null) {
            keepBytes(part.headerBytes() + (int) part.getDataLength(buffer, readOffset));
            return;
        }
        int rowLength = Part.getRowLength(buffer, readOffset);
        int rowCount = Part.getRowCount(buffer, readOffset);
        buffer.putShort(readOffset, (short) row.getLength(targetVersion), ByteOrder.LITTLE_ENDIAN);
        keepBytes(part.headerBytes());
        for (int rowIndex = 0; rowIndex < rowCount; rowIndex++) {
            convertBlock(row, rowLength);
        }
    }

    private void keepBytes(int byteCount) {
        moveBytes(buffer, readOffset, writeOffset, byteCount);
        readOffset += byteCount;
        writeOffset += byteCount;
    }

    private static void moveBytes(MutableDirectBuffer buffer, int sourceOffset, int targetOffset, int byteCount) {
        if (sourceOffset != targetOffset) {
            buffer.putBytes(targetOffset, buffer, sourceOffset, byteCount);
        }
    }
}
