package io.quorate.acceptance.hadoop;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.ByteArrayInputStream;
import java.io.StringReader;
import javax.xml.parsers.DocumentBuilderFactory;
import javax.xml.stream.XMLInputFactory;
import javax.xml.stream.XMLStreamConstants;
import javax.xml.stream.XMLStreamReader;
import org.apache.hadoop.conf.Configuration;
import org.xml.sax.InputSource;

/** Each method reads a file through a document that names it. */
final class XmlReferences {
    private static final String ENTITY = "<!DOCTYPE a [<!ENTITY rates SYSTEM '%s'>]><a>&rates;</a>";
    private static final String INCLUDE = "<configuration xmlns:xi='http://www.w3.org/2001/XInclude'>"
            + "<xi:include href='%s' parse='%s'><xi:fallback/></xi:include></configuration>";

    private XmlReferences() {}

    static String byDom(String file) throws Exception {
        return textOf(ENTITY.formatted(file));
    }

    static String byStax(String file) throws Exception {
        XMLStreamReader reader =
                XMLInputFactory.newInstance().createXMLStreamReader(new StringReader(ENTITY.formatted(file)));
        while (reader.getEventType() != XMLStreamConstants.START_ELEMENT) {
            reader.next();
        }
        return reader.getElementText();
    }

    /** The parser itself goes on if the file is missing. */
    static String included(String file) throws Exception {
        return textOf(INCLUDE.formatted(file, "text"));
    }

    static String setting(String file) {
        Configuration settings = new Configuration(false);
        settings.addResource(
                new ByteArrayInputStream(INCLUDE.formatted(file, "xml").getBytes(UTF_8)));
        return settings.get("rate", "1");
    }

    private static String textOf(String document) throws Exception {
        DocumentBuilderFactory factory = DocumentBuilderFactory.newInstance();
        factory.setNamespaceAware(true);
        factory.setXIncludeAware(true);
        return factory.newDocumentBuilder()
                .parse(new InputSource(new StringReader(document)))
                .getDocumentElement()
                .getTextContent();
    }
}
