/** Who may watch what: passes, revocations and unpublished shows, and how nodes share them. */
@NullMarked
package com.lumendome.tickets;

import org.jspecify.annotations.NullMarked;
