/**
 * Names that are bound once. A round or a vote here is one of the consensus, not of a job. Start with
 * {@link io.quorate.protocol.register.Register}, then {@code Consensus}; docs/internals/register.md has the rules.
 */
package io.quorate.protocol.register;
