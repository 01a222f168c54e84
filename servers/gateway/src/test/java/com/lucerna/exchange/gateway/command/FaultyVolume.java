package com.lucerna.exchange.gateway.command;

import com.lucerna.exchange.volume.DirectVolume;
import com.lucerna.exchange.volume.Volume;
import com.lucerna.exchange.volume.VolumeFile;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.reflect.Proxy;
import java.nio.file.Path;
import java.util.function.BooleanSupplier;

/** Creates volumes whose writes can fail, as on a full copy-on-write file system. */
final class FaultyVolume {
    private FaultyVolume() {}

    static Volume createVolume(Path directory, BooleanSupplier isFull) {
        return createProxy(Volume.class, new DirectVolume(directory), isFull);
    }

    private static <T> T createProxy(Class<T> type, T delegate, BooleanSupplier isFull) {
        return type.cast(Proxy.newProxyInstance(
                type.getClassLoader(), new Class<?>[] {type}, (_, method, arguments) -> {
                    if (method.getName().equals("write") && isFull.getAsBoolean()) {
                        throw new UncheckedIOException(new IOException("No space left on device"));
                    }
                    Object result = method.invoke(delegate, arguments);
                    return result instanceof VolumeFile file ? createProxy(VolumeFile.class, file, isFull) : result;
                }));
    }
}
