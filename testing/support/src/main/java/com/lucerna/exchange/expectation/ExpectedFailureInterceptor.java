package com.lucerna.exchange.expectation;

import java.lang.reflect.Method;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Assertions;
import org.junit.jupiter.api.Assumptions;
import org.junit.jupiter.api.extension.ExtensionContext;
import org.junit.jupiter.api.extension.InvocationInterceptor;
import org.junit.jupiter.api.extension.ReflectiveInvocationContext;

/** Implements {@link ExpectedFailure}. */
final class ExpectedFailureInterceptor implements InvocationInterceptor {
    @Override
    public void interceptTestMethod(
            Invocation<@Nullable Void> invocation, ReflectiveInvocationContext<Method> method, ExtensionContext context)
            throws Throwable {
        ExpectedFailure expected = method.getExecutable().getAnnotation(ExpectedFailure.class);
        try {
            invocation.proceed();
        } catch (AssertionError error) {
            if (!String.valueOf(error.getMessage()).contains(expected.message())) {
                throw error;
            }
            Assumptions.abort("known issue " + expected.bug() + ": " + error.getMessage());
        }
        Assertions.fail("the test passed, although bug=" + expected.bug() + " is marked as open");
    }
}
