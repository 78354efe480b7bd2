package io.quorate.transport;

/** A file that an operator wrote or placed is wrong. The message is one line, fit to show as it is. */
public final class ConfigurationException extends RuntimeException {
    private static final long serialVersionUID = 1;

    public ConfigurationException(String message) {
        super(message);
    }

    public ConfigurationException(String message, Throwable cause) {
        super(message, cause);
    }
}
