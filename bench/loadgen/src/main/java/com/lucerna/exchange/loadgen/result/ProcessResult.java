package com.lucerna.exchange.loadgen.result;

import com.lucerna.exchange.checker.Evidence;
import com.lucerna.exchange.config.UserInputException;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.zip.GZIPInputStream;
import java.util.zip.GZIPOutputStream;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;
import tools.jackson.dataformat.cbor.CBORMapper;

/**
 * All that one process hands to the merge. The file is gzipped CBOR.
 *
 * @param workloadDigest equal, like {@code startTimeMs} and {@code workerCount}, in all processes of a run
 * @param workerIndex {@link #CONTROLLER_INDEX} for the controller, which has no {@code load}
 */
public record ProcessResult(
        int formatVersion,
        String workloadDigest,
        long startTimeMs,
        int workerIndex,
        int workerCount,
        @Nullable LoadResult load,
        ObservationLog.Snapshot observations,
        Evidence evidence) {
    public static final int FORMAT_VERSION = 1;
    public static final int CONTROLLER_INDEX = -1;
    public static final String FILE_SUFFIX = ".result";

    private static final CBORMapper CBOR = new CBORMapper();

    public static ProcessResult readFile(Path file) {
        try (InputStream input = new GZIPInputStream(Files.newInputStream(file))) {
            ProcessResult result = CBOR.readValue(input, ProcessResult.class);
            if (result.formatVersion != FORMAT_VERSION) {
                throw new UserInputException("file=" + file + " has formatVersion=" + result.formatVersion
                        + " but this build reads formatVersion=" + FORMAT_VERSION);
            }
            return result;
        } catch (IOException | JacksonException e) {
            throw new UserInputException("file=" + file + " is not a readable bench result: " + e.getMessage(), e);
        }
    }

    public byte[] encodeFile() {
        var bytes = new ByteArrayOutputStream();
        try (OutputStream output = new GZIPOutputStream(bytes)) {
            output.write(CBOR.writeValueAsBytes(this));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        return bytes.toByteArray();
    }
}
