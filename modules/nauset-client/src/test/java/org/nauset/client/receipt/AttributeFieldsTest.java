package org.nauset.client.receipt;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.nauset.protocol.encoding.MalformedException;
import org.nauset.protocol.envelope.Attributes;
import org.nauset.protocol.file.JsonDocuments;

class AttributeFieldsTest {
    @ParameterizedTest
    @ValueSource(
            strings = {
                "{'request_digest':'000102030405060708090a0b0c0d0e0f','recipients':[1,3],'directory_version':0}",
                "{'session':{'number':2,'nonce':'ff00000000000001','first_sequence':9,'used_session':1}}"
            })
    void formatsWhatItParses(String text) {
        String json = text.replace('\'', '"');
        Attributes attributes = AttributeFields.parseAttributes(JsonDocuments.parseFields(json));

        assertThat(JsonDocuments.formatDocument(AttributeFields.formatAttributes(attributes), false))
                .isEqualTo(json);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "{'amount':5}",
                "{'request_digest':''}",
                "{'request_digest':'00'}",
                "{'recipients':[]}",
                "{'recipients':[3,1]}",
                "{'recipients':[1,1]}",
                "{'recipients':[65537]}",
                "{'recipients':[null]}",
                "{'recipients':['1']}",
                "{'directory_version':-1}",
                "{'session':{}}"
            })
    void rejectsAFieldThatNoReceiptWouldCover(String text) {
        assertThatThrownBy(() -> AttributeFields.parseAttributes(JsonDocuments.parseFields(text.replace('\'', '"'))))
                .isInstanceOf(MalformedException.class);
    }
}
