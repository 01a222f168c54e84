package com.lucerna.exchange.expectation;

import java.lang.annotation.ElementType;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.lang.annotation.Target;
import org.junit.jupiter.api.extension.ExtendWith;

/**
 * Marks a {@code @Test} that asserts the promised behaviour and fails because of an open bug. The test is reported as
 * skipped if it throws an {@link AssertionError} whose message contains {@link #message}. Any other failure fails the
 * build, and so does a pass: remove the annotation and the README's known issue together with the bug.
 */
@Target(ElementType.METHOD)
@Retention(RetentionPolicy.RUNTIME)
@ExtendWith(ExpectedFailureInterceptor.class)
public @interface ExpectedFailure {
    /** The bug's id in {@code journal/bugs}. */
    String bug();

    /** Text that only the bug's assertion has in its message, such as its AssertJ description. */
    String message();
}
