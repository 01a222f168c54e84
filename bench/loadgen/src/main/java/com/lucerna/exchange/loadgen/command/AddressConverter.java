package com.lucerna.exchange.loadgen.command;

import java.net.InetSocketAddress;
import java.net.URI;
import picocli.CommandLine;

/** Converts {@code HOST:PORT}. */
final class AddressConverter implements CommandLine.ITypeConverter<InetSocketAddress> {
    @Override
    public InetSocketAddress convert(String text) {
        URI uri = URI.create("tcp://" + text);
        if (uri.getHost() == null || uri.getPort() < 0) {
            throw new CommandLine.TypeConversionException(text + " does not have the form HOST:PORT");
        }
        var address = new InetSocketAddress(uri.getHost(), uri.getPort());
        if (address.isUnresolved()) {
            throw new CommandLine.TypeConversionException("host=" + uri.getHost() + " is unknown");
        }
        return address;
    }
}
