/**
 * One campaign from its inputs to its verdict: confirmation of findings, baseline, saved findings,
 * mutes, included files, canary, requirements and the determinism sample.
 */
@NullMarked
package io.crashpoint.campaign;

import org.jspecify.annotations.NullMarked;
