/**
 * What sites and clients must compute alike: the {@link io.quorate.protocol.model.Federation} and its
 * thresholds, {@link io.quorate.protocol.model.Digests}, signatures, names, and the numbering of splits and
 * tasks.
 */
package io.quorate.protocol.model;
