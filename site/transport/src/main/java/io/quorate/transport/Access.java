package io.quorate.transport;

/**
 * A download or a refusal, for the audit trail.
 *
 * @param call the name of the method
 * @param kind of the subject: job, dataset, blob, or name for one of the register's. Empty if the request was not read
 * @param subject as the client wrote it
 * @param folder as the client wrote it. Empty for a whole result, and for all else
 */
public record Access(String client, boolean refused, String call, String kind, String subject, String folder) {}
