package com.lucerna.exchange.settlement;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.JsonValue;
import com.fasterxml.jackson.annotation.Nulls;
import com.lucerna.exchange.checkpoint.Announcement;
import com.lucerna.exchange.checkpoint.Approval;
import com.lucerna.exchange.checkpoint.FixedBytes;
import com.lucerna.exchange.checkpoint.WithdrawalLeaves;
import tools.jackson.core.StreamReadFeature;
import tools.jackson.databind.DeserializationFeature;
import tools.jackson.databind.MapperFeature;
import tools.jackson.databind.annotation.JsonSerialize;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.ser.std.ToStringSerializer;

/** The JSON form of the API's types: record components by name, digests, keys and signatures in hexadecimal, and withdrawal leaves in base64. */
public final class RegistryJson {
    /** Rejects unknown, duplicate and missing fields, and fractional amounts. */
    public static final JsonMapper MAPPER = JsonMapper.builder()
            .addMixIn(FixedBytes.class, HexadecimalForm.class)
            .addMixIn(WithdrawalLeaves.class, Base64Form.class)
            .addMixIn(CheckpointSubmission.class, OptionalPart.class)
            .addMixIn(FundingRequest.class, OptionalSignature.class)
            .addMixIn(OwnerFundingRequest.class, OptionalSignature.class)
            .addMixIn(Deposit.class, OptionalDepositFields.class)
            .addMixIn(ClusterRecord.class, OptionalSignature.class)
            .addMixIn(Announcement.class, OptionalAdoption.class)
            .addMixIn(Approval.class, OptionalAdoption.class)
            .addMixIn(KeyChanges.class, OptionalEngineKeyId.class)
            .changeDefaultNullHandling(_ -> JsonSetter.Value.construct(Nulls.FAIL, Nulls.FAIL))
            .enable(StreamReadFeature.STRICT_DUPLICATE_DETECTION)
            .enable(MapperFeature.INFER_RECORD_GETTERS_FROM_COMPONENTS_ONLY)
            .enable(DeserializationFeature.FAIL_ON_UNKNOWN_PROPERTIES)
            .disable(DeserializationFeature.ACCEPT_FLOAT_AS_INT)
            .build();

    private RegistryJson() {}

    @JsonSerialize(using = ToStringSerializer.class)
    private interface HexadecimalForm {}

    @SuppressWarnings("UnusedMethod") // Jackson reads the annotations.
    private interface Base64Form {
        @JsonCreator(mode = JsonCreator.Mode.DELEGATING)
        static WithdrawalLeaves wrapBytes(byte[] bytes) {
            return WithdrawalLeaves.wrapBytes(bytes);
        }

        @JsonValue
        byte[] toBytes();
    }

    private interface OptionalPart {
        @JsonSetter(nulls = Nulls.SET)
        @JsonInclude(JsonInclude.Include.NON_NULL)
        @SuppressWarnings("UnusedMethod") // Jackson reads its annotations.
        Object part();
    }

    private interface OptionalDepositFields {
        @JsonSetter(nulls = Nulls.SET)
        @JsonInclude(JsonInclude.Include.NON_NULL)
        @SuppressWarnings("UnusedMethod") // Jackson reads its annotations.
        Object ownerKey();

        @JsonSetter(nulls = Nulls.SET)
        @JsonInclude(JsonInclude.Include.NON_NULL)
        @SuppressWarnings("UnusedMethod") // Jackson reads its annotations.
        Object request();
    }

    private interface OptionalAdoption {
        @JsonSetter(nulls = Nulls.AS_EMPTY)
        @JsonInclude(JsonInclude.Include.NON_DEFAULT)
        @SuppressWarnings("UnusedMethod") // Jackson reads its annotations.
        boolean adoptsState();
    }

    private interface OptionalEngineKeyId {
        @JsonSetter(nulls = Nulls.AS_EMPTY)
        @JsonInclude(JsonInclude.Include.NON_DEFAULT)
        @SuppressWarnings("UnusedMethod") // Jackson reads its annotations.
        int maxEngineKeyId();
    }

    private interface OptionalSignature {
        @JsonSetter(nulls = Nulls.SET)
        @SuppressWarnings("UnusedMethod") // Jackson reads its annotation.
        Object signature();
    }
}
