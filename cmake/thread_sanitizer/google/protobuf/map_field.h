// Under ThreadSanitizer, Protobuf's header adds two members to MapFieldBase.
// The system's library lacks them, so it would misread every map field.
#pragma once

// The headers that must still see the macro.
#include <google/protobuf/message.h>

#pragma push_macro("__SANITIZE_THREAD__")
#undef __SANITIZE_THREAD__
#include_next <google/protobuf/map_field.h>
#pragma pop_macro("__SANITIZE_THREAD__")
