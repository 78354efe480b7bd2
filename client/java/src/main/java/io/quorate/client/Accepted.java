package io.quorate.client;

import io.quorate.protocol.wire.SubmitJob;
import java.util.List;

/**
 * The job's ID is bound to the submitted specification.
 *
 * @param job the bound request; its options are those of whichever submission came first
 * @param repeated another submission has bound the ID
 */
public record Accepted(SubmitJob job, boolean repeated, List<String> warnings) {}
