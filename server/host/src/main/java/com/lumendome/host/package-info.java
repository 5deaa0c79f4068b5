/** What a process needs of its host: threads, clocks, logging and JSON. */
@NullMarked
package com.lumendome.host;

import org.jspecify.annotations.NullMarked;
