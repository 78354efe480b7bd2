/** What the driver sends to its machines, and what they send back. Immutable and serialisable. */
package io.quorate.engine.model;
