package com.lucerna.exchange.config;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class TomlFilesTest {
    @ParameterizedTest
    @CsvSource({
        "port\u00A0= 1, line 2 column 5 (NO-BREAK SPACE)",
        "host = “a”, line 2 column 8 (LEFT DOUBLE QUOTATION MARK)",
        "```, line 2 column 1 (GRAVE ACCENT)",
        "port =, line 2 column 7"
    })
    void namesPositionOfSyntaxError(String line, String expectedPosition) {
        assertThatThrownBy(() -> TomlFiles.parseTree("[registry]\r\n" + line, "a.toml"))
                .isInstanceOf(UserInputException.class)
                .hasMessageStartingWith("a.toml " + expectedPosition + " is not valid TOML");
    }
}
