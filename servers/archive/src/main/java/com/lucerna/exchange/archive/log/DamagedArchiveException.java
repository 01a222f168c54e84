package com.lucerna.exchange.archive.log;

import java.nio.file.Path;

/** A file of the archive fails its checksum or ends early. */
public final class DamagedArchiveException extends IllegalStateException {
    private static final long serialVersionUID = 1;

    public DamagedArchiveException(Path file, String defect) {
        super("file=" + file + " is damaged: " + defect);
    }
}
